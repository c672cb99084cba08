# 27.102: a partitioned database's `last_proved` was of no one moment

**Found by** the audit's P3, in seed 2706. A host's disk went back at 567.97 s. At 568.87 s `purges` rightly gave `purged_through` as unknown.
But it said that at 568.67 s the database had been proved to be purged through 559.87 s. That disk then had a stream's group that was removed at 516 s.

**Cause.** Each partition noted its own proof. The whole's had the least of their figures and the latest of their times. So a partition that was never on that host gave the others' old proofs a later time.

| option | outcome |
| --- | --- |
| Take the earliest time | The other partitions may not have been purged so far by then |
| Note their own proofs, but only when all are proved | A figure that is lower after a disk went back is not noted, so the old one would still get the new time |
| **Note the whole's proof in each partition** | Chosen. If only some notes are stored, the earlier figure gets the later time, at which a higher one was proved |

**The cost.** When the figure rises, each partition's record is written. `db purge` proves partitions one by one, so it notes no last proof for them.

**Test.** `PartitionCrossing.NorIsItsLastProofGivenALaterTimeByTheOthers`, which fails without the fix. The audit has not been run since.
