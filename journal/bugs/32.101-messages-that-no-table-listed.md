# 32.101: with shards, a database's limits did not follow its partitions' demand

Found by reading, and shown by the tests of `admin` with three shards.

**How it showed.** A partition that had all of the load was refused at its share by slots: 10 operations a second, of the database's 50.

**The cause.** `AskForRate` and `AskForRoom` were not in `destinations.cc`. Such a message was answered by the loop that it came to, and the main loop leads no partition.

**The fix.** Every message has an entry: for its database's shard, for all shards, for the main loop, or for any loop. A host fails a check as it starts if a handler has none, with one shard too. So a new message can't pass any test without one.

**The tests.** `PartitionLimits.*` under `make test-shards`, of which six failed, and `Destinations.AHandlerThatHasNoneFailsACheck`.

**The cost.** A line for each new message.
