# A family's TTL ended a new key at once

**How it showed.** With two hosts up and one clock 25 s behind, keys under a TTL of 20 s vanished when the third host returned.

**The cause.** A tenant's own TTL started at the later of the two clocks, and the family's at the earlier. The simulation had no family with
a TTL.

**The fix.** `Transaction::LifeStart` decides when any life starts: a tenant's TTL, a family's, a message's and a subscription's.

**The test.** `FamilyTtl.AClockThatIsBehindShortensNoLife` and `AWriteIsRefusedIfItsLifeMightEndFarTooLate`.

**The cost.** While two clocks are over a minute apart and no third decides, writes that need the family's TTL get `TRYAGAIN`, as `SET EX`
did.
