# 30.29: a block whose `EVALSHA` found no script committed the rest

**Found by** a test of clients on real processes, by a model that had not written them. The manual says that such a block is discarded.

**Cause.** Only the client's host checked, as it queued the command, and only for scripts whose text that connection had sent.

**Fix.** The primary refuses the whole block, as it does for any write that meets a limit. `EXEC` gets `NOSCRIPT`, and the connection is closed, so that ioredis sends the text again.
To ask before each block was rejected: that costs a round trip, and a flush could still come between.

**Tests.** `SentScripts.ABlockWhoseScriptHasGoneByItsEndChangesNothing` and `RoutingTest.ABlockCommitsOnlyIfSomePartitionHasItsScript`.

**Cost.** It differs from Redis, which commits the rest. `EVALSHA_RO` writes nothing, and still fails alone.
