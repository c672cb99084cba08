# 30.28: far below its quota, a partitioned database lost messages and popped jobs

**Found by** a test of clients by a model that had not written the product.

**How it showed.** With 8 partitions and a quota of 64 MiB, a client took 300 jobs, each in a block that also published 100 KB. With no fault, 38 to 57 blocks committed and got `outcome unknown`, and their jobs reached nobody. A plain `PUBLISH` got the quota's error.

**The cause.** Messages are stored in the first partition, and soon passed its eighth of the quota. A partition [asks for more](25.32-limits-divided-by-slots.md) before it refuses, but did so only for batches that may grow a key. `PUBLISH`, `LMOVE`, `EXPIRE` and `XREADGROUP` can't, and are refused all the same.

**The fix.** Every batch that writes asks. Besides, a block [no longer fails](30.126-a-blocks-messages-were-a-second-write.md) because its message has to wait.

**The cost.** In a database that is really full, a delete may now wait for that answer too: up to half a second, once in 5 s.

**The test.** `PartitionLimits.MessagesMayTakeMoreThanTheFirstPartitionsShare`.
