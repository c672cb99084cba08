# 23.43: `why` advised wiping the only copies

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** With all of a database's hosts down, `why` said to bring them back, "or run `neap host remove` and wipe the disk". `host remove` said "you must wipe or destroy its disk", and `doctor` advised removal too.

**Cause.** The advice was written for a late purge, and given whenever a holder was away.

**Fix.** All three ask `NeedsHostsThatAreAway`: the database is not dropped, and doesn't serve or is damaged on every replica that answers. They then say to keep the disks.

**Cost.** Removing a host that is down surveys the fleet first.

**Why it was missed.** The simulation and the audit don't read advice.

**Tests.** `AdviceTest.AHostIsToBeRemovedOnlyIfItsDatabasesServeWithoutIt`, `NorIfItMayHaveTheOnlySoundCopyOfAFile` and `tests/e2e/test_only_copies.py`.
