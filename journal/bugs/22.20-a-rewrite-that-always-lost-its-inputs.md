# 22.20: a family that kept being cleared and filled was never purged

**Found by** a test of the engine and of purges, by a model that had not written them.

**How it showed.** A tenant repeated `MULTI`, `FLUSHDB`, `MSET`, `EXEC` faster than one rewrite took. `db purge --wait` did not return until it stopped, and `purges` said `late`.

**Cause.** Each flush dropped the runs that its range delete covered, and so failed the job that had them. The slice kept its old `purged_through`, though nothing old was left in it. So it was still due, and each retry lost the same race.

**Fix.** A flush that leaves none of a job's slice counts as that slice's rewrite, through the oldest write that it takes in. A flush that begins a slice already went by that rule.
It is not applied without a job, since every `FLUSHDB` would then move its slice off its phase.

**Why it was missed.** No test cleared a family again and again while its rewrite ran.

**Test.** `EarlyPurge.AFamilyThatIsClearedAndFilledFasterThanItIsRewrittenIsOnTime`, which also searches the files after every edit.
