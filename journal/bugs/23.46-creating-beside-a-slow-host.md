# 23.46: `db create`, `restore` and `clone` failed beside a slow host

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** One host had stepped aside for being slow. The commands waited out their timeout and exited 1, though the databases served. With that host dead they succeeded at once. Version 0.4 passed the same script; why is not known.

**Cause.** They waited until each wanted host that answers was in sync, and the first of them led. A host that is slow, failing, cut off from the pool or on probation may never do that.

**Fix.** Once the database serves, such a host counts as away, unless it is the primary, or is in sync and lacks files. `db move` and drains still wait for it, since placement is their job.

**Cost.** These commands may return with a copy fewer in sync, as they do beside a dead host.

**Why it was missed.** The tests of slow hosts create their databases before the fault.

**Test.** `OutcomesTest.NewDatabasesDoNotWaitForAHostWhoseDiskKeepsFailing`.
