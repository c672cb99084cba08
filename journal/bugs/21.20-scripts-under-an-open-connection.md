# 21.20 and 21.23: scripts were forgotten under an open connection

**Found by.** A test of clients and applications, by a model that had not written them.

**How it showed.** After one refused `EXEC` (21.20), or a quiet day (21.23), BullMQ's `addBulk` confirmed every flow and stored none.

**Cause.** ioredis sends a script's text once on a socket, whatever the reply, and then only its SHA. It recovers from `NOSCRIPT` except inside `MULTI`, where BullMQ ignores the error.
Redis forgets a script only with its connections. Neap stores one as a write of its transaction, for a day, and not at all at the quota.

**Fix.** A host remembers the texts that a database's connections have sent it, and each connection which of them were its own (`redis/sent_scripts.h`). The first `EVALSHA` of such a script in a block
goes to the primary as `EVAL`. That needs no new format, and does not depend on why the database lacks the text. If other texts have crowded it out, the host asks the database,
and closes the connection before the block runs if that has lost it too.

**21.82**, found by a test of this fix: that also refused a block that loads its own script. Such a `SCRIPT LOAD` now counts as sending the text.

**Rejected.** To keep every script for ever: some programs put their data in the text. Only to close the connection: the first flow after each weekend would fail.

**Cost.** The client's host hashes each `EVAL`'s text, and keeps up to 2 MiB for a connected tenant, out of its share. A block carries each such script's text once.
A `SCRIPT FLUSH` on another host does not take a script from a block of the connection that sent it.

**Why it was missed.** The simulation's and the audit's clients know what their `EVAL` was answered. BullMQ's test used no flows.

**Tests.** `SentScripts` in `host_test`, and `test_bullmq_at_the_quota`.
