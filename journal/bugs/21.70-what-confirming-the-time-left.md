# 21.70 to 21.74: what confirming the time left

**Found by** a test of [the fix for 20.15](20.15-clocks-that-stood-still.md) on real processes, by a model that had not written it. That fix caused 21.70, 21.71 and 21.73.
The simulation allows errors and delays during faults, and its clients neither ask for the time nor write to a key that is about to end.

## Fixed

**21.70.** One backup was near and one 75 ms away. When the near one stopped, each `SET EX` in flight got `outcome unknown`. Its life had started by the near one's reading, which the far one could never bear out.
A life now starts late enough for any in-sync backup whose round trips usually take over 50 ms, by up to 0.1 s. That covers one that is about 130 ms away; with a farther one such writes still fail.
`Standstill.ShouldNotBeSuspectedOfAStillFartherBackupAsTheNearOneGoes` shows that at 160 ms, and is expected to fail.
Beside a backup that is over 30 ms away, reads of keys that have an end go to the loop. The test is `Standstill.NorOfADistantBackupAsTheNearOneGoes`.

**21.74.** As a delay ended, `TIME` was ahead by that delay, and then went back. The wait of [21.1](21.1-a-life-that-began-as-a-delay-ended.md) now covers reads too.
The test is `Clocks.TheTimeThatIsToldAsADelayEndsHasComeByItsReply`.

## Open

Each has a test in `Standstill` that is expected to fail. None of these cures has been built.

| bug | what happens | a cure |
| --- | --- | --- |
| 21.71 | One clock is fast, and the third machine dies. Commands that need the time get `TRYAGAIN`, though three clocks had outvoted it | Remember its error while the difference stays the same. The verdict must come from readings that are all fresh, or a stale one condemns the right clock, as in 20.15. A new primary would lack it |
| 21.72 | Just after a standstill, `EXPIRE` or `PERSIST` gets `outcome unknown`, but brings back a key that ended in the pause. The write is logged before its time is borne out | Have a write that found a key with an end wait for the clocks before it is logged. That costs it a round trip, and the engine must hold it or run it twice |
| 21.73 | One backup's clock is fast, and the other is slow and out of sync. Commands that need the time wait for the slow one | Nothing else can second the primary's clock, unless the cure for 21.71 corrects the fast one |
