# 27.10: after a split, new data counted as traces

**Found by** `PartitionCrossing.TracesInFiles...`, which took 22 or 23 writes of 4 KiB against a bound of 22. The partition's share of the quota was 8 KiB.

**The cause.** A quota leaves out the traces of short-lived collections. After a split they count only in part, and that part was the partition's own bytes over all of its files. New data raised that ratio: 50 KB of it raised the exemption by 39 KB.

**The fix.** Each run's traces are weighed by the part of that run which is the partition's own. The test now also checks that all that was taken counts.

**What is left.** The test still takes 19 writes. Only files get writes refused, and its first flush takes 0.9 s while all eight partitions reclaim their traces. Hurrying the primary's flush and jobs changed nothing. The followers' pace is the suspect.
Traces also count as used when a limit is shared out among partitions, so shares don't move while traces alone exceed it.
