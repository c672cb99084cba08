# 25.24: `archive show` gave a first split as the oldest moment

**Found by** a test of the archive by a model that had not written it.

**The cause.** For a database with partitions it showed the oldest mark. But a snapshot from before the first split has every slot, and restores without one.

**The fix.** A sweep reads the oldest snapshot anyway. If that has every slot, its moment is the oldest.

**The test.** `ArchivedSplit.LeavesTheOldestMomentAsItWas`.
