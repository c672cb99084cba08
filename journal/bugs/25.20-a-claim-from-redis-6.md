# 25.20: pending entries differed after a live import from Redis 6.2

**Found by** a test of live imports by a model that had not written them.

**The cause.** A source passes on each claim as `XCLAIM ... FORCE JUSTID`. If the entry has been deleted, that means "it changes hands" before Redis 7, and "forget it" since. The words are the same, and the import always forgot it.

**The fix.** Each piece of commands says whether its source is older than Redis 7, by `INFO`, and `Player` then runs the older `XCLAIM`. Tenants' own commands are unchanged.

**The tests.** `ClaimOfADeletedEntry.*`. Once, 300 mixed batches with claims and deletions were also followed from real servers, and every key compared.
Streams from Redis 6.2.6 differed before the fix, and nothing did after it. Redis 8.8 and Valkey 9.1 agreed both times. Redis 5 and 6.0 were not tried.
