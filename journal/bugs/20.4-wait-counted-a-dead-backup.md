# 20.4: `WAIT` counted a dead backup that lacked the write

**Found by** a test of clients' replies under kills, by a model that had not written the code.

**How it showed.** With one of two backups dead, `SET` and `WAIT` through another host than the primary gave 2.

**The cause.** That host answered from its own copy of the database's record. The primary goes on without a backup before other hosts hear of that.

**The fix.** `WAIT` first has the primary confirm that it leads, and fetches its record, as `SELECT` and `SENTINEL` do.

**Why the simulation and the audit missed it.** Neither checks `WAIT`.

**The test** is `Wait.CountsNoBackupThatTheWriteWentWithout`.

**The cost.** `WAIT` takes a read, and one more round trip through another host. With no primary it gets `TRYAGAIN`.
