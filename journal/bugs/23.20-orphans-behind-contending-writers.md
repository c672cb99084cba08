# 23.20: contending transactions held up the purge of expired members

**Found by** a test of clients and purges, by a model that had not written them.

**How it showed.** Twelve clients ran slow transactions on one sorted set, while 10,000 hashes expired. Their members stayed on disk 34 s past the deadline, beside an idle pool.

**Cause.** The search for orphans deleted sixteen in a transaction, and each such transaction went to the back of the writers' queue.

**Fix.** The search only reads, and then deletes up to 512 at once. That transaction goes to the front of the queue. It judges them again, so that no fact is used after a wait.

**Cost.** Each orphan's key is looked up twice. Writers can wait for 512 such lookups, which are cached.

**Why it was missed.** The simulation's transactions are too quick to keep a queue.

**Test.** `ManyOrphans.ArePurgedOnTimeBesideTransactionsThatTakeTurns`.
