# 20.24: a dropped database's `SCAN` cursor worked in its namesake

**Found by** a test of many tenants, by a model that had not written the code.

**How it showed.** A client went on with its scan after the database had been dropped and made again. The scan ended without the new database's earlier keys.

**The cause.** `Cursors` knew a cursor's owner by name.

**The fix.** It goes by the database's id, for the memory that cursors take too. The old cursor gets `ERR invalid cursor`.

**Why the simulation and the audit missed it.** No scan of theirs outlives its database.

**The test** is `Cursors.AreOfNoUseToALaterDatabaseWithTheSameName`. The fix costs nothing.
