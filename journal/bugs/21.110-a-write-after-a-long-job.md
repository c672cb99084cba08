# 21.110: a write after a long job still got `outcome unknown`

**Found by** a test of the fix for [21.24](21.24-jobs-lost-in-a-failover.md), by a model that had not written it.

**How it showed.** A worker popped a job, worked for 10 s, and recorded it just after the primary froze, while another host forwarded 20 writes a second. It got `outcome unknown`,
and the write was not done. A job of 2 s was enough if the other client's replies had 100 KB each.

**Cause.** To say "not done", a primary must have every result since some entry that precedes the write. The forwarder took that entry from its last reply, however old.
So results that were dropped before the write was even sent left a gap.

**Fix.** No write is logged until its forwarder has answered a call back. That call now says where the log stood when the write came (`StillWaiting::arrived`).
A write that got no such call was never logged, and any primary says so. This retired `Route::committed`, the index in every reply, and the special case for a log that an operator had wound back.

**Rejected.** A read before the write, to freshen an old index: it adds a round trip to every write of a quiet client, and any age is too old for some load.

**Cost.** About 14 bytes in the call back, and an entry in a hash table, for each forwarded write.

**Why it was missed.** The fix's tests wrote just after their last reply, and the simulation accepts `outcome unknown` during any fault.

**Tests.** `DroppedResults` in `host_test`.
