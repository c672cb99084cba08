# 20.8 and 20.9: `INFO keyspace` miscounted a moving key, and showed none inside `MULTI`

**Found by** a test of clients' replies, by a model that had not written the code.

**How it showed.** While one key was moved between two families, replies showed none or two. Inside `MULTI` the section was empty.

**The cause.** The client's host put the reply together, from a count of each family in turn. A block's replies come from the primary, so there it left the section out.

**The fix.** The primary writes the section, in one step. [The census](12.2-a-count-of-many-moments.md) now pins any number of families at one moment.
Inside `MULTI` the step counts in the transaction, as `DBSIZE` does.

Version 0.4 doesn't know that step, so it is sent only from format 5. Until then families are counted in turn, and a block gets an error.
A block of `DBSIZE`s would need no new step, but it holds up writers and stops at a million keys.

**Why the simulation and the audit missed it.** Neither checks `INFO`. The test of 12.2 moved its key within one family.

**The tests** are `CountingFamilies`.

**The cost.** A count keeps the files of all families until it has been through them, and a purge of any of those makes it start again.
