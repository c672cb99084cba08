# 31.203: A purge gave too early a date for the archive's erasure

**Found by** a simulated test, once other changes had shifted its random numbers. In 3 seeds of 40 the value was still in the archive 40 to 80 ms after that date.

**Cause.** The date was when the snapshot may come due. It left no time for the sweep, which waits for uploads, and may run a hundredth of `--keep` later.

**Fix.** It includes the lateness that is promised. Erasure is no sooner, and the date is 8.4 hours later by default.

**Test.** `ArchivedSecret.LeavesUnpromptedByTheTimeThatAPurgeGives`.
