# 17.40: the undo of a rewind lacked acknowledged writes

A rewind held writers in the primary's memory, for 15 s, archived the last writes, and dropped the original. Two things let a write be acknowledged after that, and then erased:

- The primary did not hear of the drop before the hold lapsed.
- Another partition got a new primary, which had no hold. Only the first partition is dropped by the deciding swap.

The promises called this a limit. It was a bug, since a pause would do in its place.

| option | verdict |
| --- | --- |
| A longer hold | It is still a guess, and does nothing for a new primary. |
| Drop all partitions in one transaction | etcd takes too few operations in one. |
| **Stop writes in each partition's record** | Chosen. Any later primary wins its epoch by swapping that record, so it knows. |

The drop applies only while the first partition's record has this try's stop. Whoever ends a stop ends that one first, and goes no further if it finds the drop. So writes go on only once the drop can't happen.
The hold stays, for the writes that were already under way.

**Cost.** One more swap for each partition, inside the pause. If the command is killed just then, its primaries end the stop after 8 to 11 s. They need etcd for that, so with etcd down too, writes wait. Reads go on.

**Tests.** `Rewind.CanBeUndoneWholeThough…`, `AndThoughItsHostsAreSlowToHearOfTheDrop` and `ThatIsCutOffOnceItHasStoppedWrites…`.
