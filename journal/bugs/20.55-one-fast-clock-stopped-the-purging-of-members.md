# 20.55: one fast clock of two stopped the purging of members

**Found by** a test of purging under faults, by a model that had not written it.

**How it showed.** One of two replicas restarted with a clock that was an hour fast. One hash was to expire in half an hour. A field that was deleted from another stayed on disk.

**Cause.** The search for orphans reads each collection's key in a transaction. A transaction that has read a key which has expired by one clock and not by the other fails, since no answer would be sure.
So did every rewrite that began with that search. The sampling of dead space and the mending after a salvage failed likewise.

**Fix.** A transaction for upkeep answers no client, so it takes such a key for alive. That destroys nothing, and claims nothing: a rewrite purges only through the database's time, which the key has not reached.
The checks that follow a clock's step back still apply to it.

**Why it was missed.** It takes a lasting tie between two clocks, and a large collection whose expiry lies between them. No test had both.

**Test.** `OrphansTest.ArePurgedBesideACollectionThatHasExpiredByOneClockOfTwo`, which also checks that the collection in doubt keeps its members.

**Cost.** None.
