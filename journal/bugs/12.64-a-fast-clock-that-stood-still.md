# 12.64: a fast clock that stands still until it is right

**Open.** The only clock is 15 s fast, a rewrite runs, and a key is deleted. The machine is then paused for 15 s with all of its clocks standing still.
Its clock is now right, and no step was ever made. `purged_through` passes the delete, while the value is still on disk. The next rewrite or `db purge` removes it.

**Why it stays.** The disk and every clock of that machine read just as they would with a right clock and no pause. Only another machine's clock could tell, and a cluster on one machine has none.
The other cure is to claim nothing on one machine, ever.

**Test.** `OneMachine.ShouldClaimNothingFalseIfAFastClockStandsStillUntilItIsRight` is expected to fail.
