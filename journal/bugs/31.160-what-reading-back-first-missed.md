# 31.160 and 31.162 to 31.167: what reading back first missed

**Found by** a test of [those fixes](../reading-the-archive-back.md) on real processes, by a model that had not written them. 31.164 to 31.166 were made, or made likelier, by them.

| id | how it showed | the cause | the fix |
| --- | --- | --- | --- |
| 31.160 | A drop lost acknowledged writes in silence if etcd stalled, or the primary failed over, just before it | Writers were held only in the primary's memory | They are stopped in the records, and the drop is recorded only while that stop stands |
| 31.162 | `--accept-loss` gave nothing beside a damaged first segment, and too little beside a damaged snapshot | A snapshot's own moment read the next segment. No route passed a snapshot | It reads none. A damaged snapshot counts as a missing one |
| 31.163 | A setting that was changed back stayed wrong in the archive | The snapshot fitted again, and the last segment did not | An empty segment follows |
| 31.164 | A snapshot that the store answered with an error was never replaced | Only wrong bytes counted as damage | So does an object that fails four times while the label can be read |
| 31.165 | At 1.2 s a request, a rewind no longer finished | Reading back did not fit in its 7.5 s | It has 12 s, and primaries wait that long to end a stop |
| 31.166 | A drop never gave up beside a store that was slower than the rewrites | Every uploaded part counted as progress | Only as many count as the database has |
| 31.167 | Before format 7, a drop and `db verify` skipped the archive in silence | | They say so, and the drop asks |

**What it costs.** A drop changes each partition's record once more. After a rewind or a drop that is killed, writers wait 4.5 s longer. A store that fails most requests can be blamed for a loss that it has not had, which costs an upload.

**The tests.** Those in `tests/archive` that name these ids.
