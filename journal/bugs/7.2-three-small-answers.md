# `AUTH`, `XADD *` and `RANDOMKEY`

**How it showed.** `AUTH` to another database went back to family 0 in silence. While two clocks differed, `XADD *` and a script's `TIME`
used the slower. `RANDOMKEY` never gave most keys.

**The cause.** Logging in reset the family. Only TTLs allowed for the lag. `RANDOMKEY` hopped forward at random, which ends in few places.

**The fix.** The family's number stays, and one that the database lacks is an error. Ids and `TIME` use the later clock. `RANDOMKEY`
descends by the keys' bytes, picking among those that exist.

**The test.** `Refusals.AuthKeepsTheFamilysNumber`, `RightAnswers.WhileTwoClocksDifferNeitherTimeNorANewEntryIsBehind` and
`Chance.RandomKeyGivesEveryKey`.

**The cost.** `XADD *` gets `TRYAGAIN` while two clocks are over a minute apart and no third decides. `RANDOMKEY` seeks once for each branch
that it passes. Not measured.
