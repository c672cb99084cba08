# 15.70: a standstill was concealed, and a time to live was cut short

This cure was dropped in [the merge](../merging-the-growth-work.md), for [a rule that needs no detection of a standstill](20.15-clocks-that-stood-still.md).

**Found by** the simulation: seed 6700149, on a commit that was later rebased. A key ended 0.87 s early.

**Cause.** A primary learns that its clocks stood still from the gap between two of a follower's counts. That gap shows nothing if the follower's count stood still too, if the link was silent for
long enough that drift could explain it, or if the answer was slow. The lack of proof was taken for an acquittal, so a life that had begun by the old time got `OK`.
This cause was read from the seed's log, and then shown by a directed test. The seed itself can't be replayed with the fix.

**Fix.** Where the counts leave more than 0.1 s open, the wall clocks decide (`clock/standstill.h`): the host's own has leapt against its time since boot, or the peer's has gained on it.
A late answer confirms nothing until the heartbeat that it prompts has been answered. A clock that steps during such a silence now gives the writes in flight `outcome unknown`.
The extra heartbeat made `OneSlowHostTest.ByLoss` fail: a handover waited for its writes to commit, but not to be confirmed. It now waits for both.

**Test.** `ALife.IsNotCutShortByAStandstillThatTheFollowersOwnConceals`, with the wall clock running and standing. Both fail without the fix.

## 15.60: that fix was not enough

Seed 6600422, also on a commit that was rebased, cut a life short by 2 s. One follower had shown the standstill. But the primary's memory of a silent peer's clock had stood still with its own,
and the two outvoted the fresh reading. A standstill now raises the latest reading of every link to the witness's, until a later heartbeat is answered.
The test is `ALife.IsNotCutShortAfterAStandstillThatOnlyOneFollowerHasShown`.
