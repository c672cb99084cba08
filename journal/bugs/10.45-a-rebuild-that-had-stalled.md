# 10.45: a rebuild that had stalled brought back a dropped database

**Found by** a tester of the operator's tools.

**How it showed.** One `catalog rebuild` was stopped midway, and a second finished. A database was dropped while two of its hosts were away, and its name was used and dropped again. The first rebuild then went on, and the database served its old data to its old password.

**Cause.** `Catalog::Create` guarded a live record only by its name. Where that was free, it wrote over the database's own tombstone. A creation that reached etcd late could do the same. The simulation's commands stall for only 4 s.

**Fix.** The swap also requires that the database has no record.

**Tests.** `CatalogTest.NorOnceItsNameHasPassedOnAndIsFreeAgain` and `NorIfOnlyItsTombstoneIsThere`.

**Cost.** One more comparison in that swap, and one more read when a name has been used before.
