# 25.14: a restore to a gap in the marks lacked a new partition's writes

**Found by** a test of the archive by a model that had not written it.

**How it showed.** A database split while the store was away, and only the new partition was written to. A restore to 6 s later succeeded without that write, though `--every` was 1 s.

**The cause.** An old mark stands for a later time if nothing was written in between. Only the partitions that it named were looked at.

**The fix.** If the next mark has a partition that this one lacks, the time between them is a gap, from `--every` after the first. The error gives the earlier mark.

**What lost.** Looking in the new partition's log. It begins with the first snapshot, which does not say when its data was written. So an idle stretch just before a split that the store missed is refused too.

**The test.** `ArchivedPartitions.RefuseATimeAfterASplitThatTheStoreMissed`.
