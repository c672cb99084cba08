# 27.31: uneven machines kept a quarter of the databases a copy short

**Found by** [timing 1,200 hosts](../where-the-time-goes.md) on virtual machines, with a fifth of each core stolen.

**How it showed.** A quarter of the databases were a copy short all through, and 130 were handed over each second.

**The cause.** A host compared its bad moment with four peers' present, and most hosts had bad moments. So every place on the sidelines was always taken, by one host after another. Probation ended after 30 s at most, and time aside never added up.

**The fix.** A host must stand out from what a tenth of the fleet has lately been. Probation grows, and ends in replacement. See [the design and its costs](../uneven-machines.md).

**Why it was missed.** The simulated tests had four to six hosts, and one fault at a time.

**The tests** are `NoisyFleet`, `OneThatIsSlowNowAndThenDoesNotLeaveItsDatabasesShortForLong`, `ItsTimeAsideAddsUpUntilItIsReplaced` and `CommonDragTest`.

**What is left.** On [1,200 real hosts](../where-the-time-goes-0.7.md), 1.3 to 6.5% of the databases were still a copy short, and 34 were handed over each second.
