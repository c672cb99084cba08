# 12.100: a rewrite that left out a burst was not recorded

**Found by** reading the fix of [8.52](8.52-long-jobs.md#leaving-the-burst-out).

**Cause.** Once the runs from before a burst are purged, the rest of the job counts as a split, and only periodic rewrites are told to the host. So the one rewrite that was close to its deadline
was missing from the record of rewrites, and from the figures of lateness and waste, however late it had been.

**Fix.** It is told when the older runs have been purged, which is when the deadline is met. Its bytes are the whole slice's, since the split follows at once.

**Test.** `EarlyPurge.NorDoesLeavingOutABurst`.
