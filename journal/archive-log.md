# The archive: any moment, rewinds, partitions and a lost site

[Snapshots](archive.md) forced a flush every minute, and a restore lost up to a minute before the mistake. The [manual](../docs/archive.md) and the [format](../docs/formats/archive.md) say what was added.

## Where unshipped log waits

A flush frees the log, and a hand-over flushes. The store must never hold up either.

| option | verdict |
| --- | --- |
| Keep the shared log on disk until it is shipped | A dead store would hold up every purge on that disk. |
| Only the primary keeps flushed writes, in memory | Each move would leave a gap of up to `--every`. |
| **Every replica keeps them in memory** | Chosen. It shares the log's chunks, so a write costs nothing more. Followers let go after a minute, and first when the host's bound is reached, which is half of its memory for writes. |

Memory is no place of `purge/places.h`, but what is kept may yet reach the archive. So a primary's figure for the archive counts it, and with no primary's word nothing is claimed past the newest archived moment.

A snapshot now waits until the files have changed anyway. A segment ends at each snapshot, so that the old rule deletes both together.
One trap: a `SET` and a `FLUSHALL` leave the files as they were, so nothing asked for the snapshot that lets their log go. A flush of any shipped write now does.

## Replaying

| option | verdict |
| --- | --- |
| Send the writes to the restored database | It is in service by the present time. It would remove the members of a collection whose `PERSIST` is still to come. |
| Give them to its first primary as its log | Simple, but all in memory and in one message. A snapshot can take 30 minutes to upload, and the log grows meanwhile. |
| **A private engine on that host, which only flushes, by the log's own times** | Chosen. The result is an ordinary seed. It flushes only where the original did, since a patch needs its base in the same memtable. |

The catalog notes a copy's source as one number. That is now the moment under a mask, so a [repeat](bugs/15.100-a-repeated-restore.md) reads it back, and no longer searches the snapshots.

## Rewinding

| option | verdict |
| --- | --- |
| Give the same database older files under a later epoch | Every rule that says "only rises" gets an exception: figures of purging, holders, the archive's floors. |
| Drop it, and restore under its name | It is down for the whole restore, and if that is killed the data is only in an archive that expires. |
| **Restore a copy, drop the original, rename the copy** | Chosen. The drop already fences replicas. It needs room for both, and uploads the data again. |

One swap drops the original, on condition that the copy is there. An abandoned copy is dropped on condition that the original is. So two rewinds at once can't destroy both.
Writers are held from the last archived write until the drop, or the undo would lack their last writes.

## Partitions

The barrier of backups flushes, and takes snapshots. A mark needs only each log's end, so it holds writers for one commit and one round trip, and ships afterwards.
Each partition sweeps by itself, and could delete the snapshot that the newest mark needs while another partition is down. So it keeps whatever the oldest mark needs. Marks have a folder of their own, which is cheap to list.

A split changes a partition's slots by an edit, which the log does not carry. So a partition is marked only once a snapshot has its present slots, and a mark must count every slot.
For an ordinary database that is split, the time from the split to the first mark is refused.

## A lost site

Each snapshot and segment has the database's whole record, and a new password is shipped at once. A drop leaves a note, which the primary, the command and the controller each try to put.
The new cluster never writes to the old folder, since the old site may return. So nothing erases that, and it is noted as a backup.
An object for each host, to say how far its idle databases have come, was not built: a live cluster asks the primary, and a lost one has nothing later to offer.

## What was seen

[The figures](figures-before-0.6.md#the-archive) are from a machine with a load of 90 on 32 cores. The restore misses its target by far. Of 5.5 s for 181 MiB, checking the objects took under 0.3 s,
writing the first copy 3.2 s, and the other two 2 s. The command used 0.6 s of processor time, and the hosts 1.2 s. A clone of the same database took 5.0 s, so the time goes to the hosts' paced, synced writes on a busy disk.
The download that it is held against writes nothing. Reading parts ahead was added for stores that are far away, and was not timed by itself.
Having all three replicas fetch at once would save a third, and was not built. While every object is read twice, 0.5 can't be passed. [A later profile](restore-speed.md) found that the pace was not the cause.

Seven faults were planted at once, and a test failed for each: followers keep nothing, a replay flushes anywhere, a traceless flush asks for no snapshot, a mark waits only 5 s, marks pin no snapshot, and bugs 15.92 and 15.93.
The simulation found no fault in 400 trials that all had the archive on, but only 47 of them finished a rewind.

## What a second reader found

I had taken it that a drop closes connections. It only answers them with an error, and my tests connected afresh.

| bug | what happened | now |
| --- | --- | --- |
| 16.145 | After a rewind, pooled connections got "the database was dropped" for ever. | They are closed. |
| 16.141 | A drop that a rewind overtook signed a receipt, while the name served on. | It fails, and says to run it again. |
| 16.147 | A drop between a rewind's drop and its renaming left the copy, which a lost site then brought back. | A drop takes the copy with it. |
| 16.146 | A new database took the name in that same interval, and a lost site then left the copy out. | The name is kept for the copy. One that loses it anyway is restored under its own. |
| 16.142 | A database that had left the archive came back from a lost site with a revoked password. | A note marks the end. It gets no usable password, and the command says so. |
| 16.143 | A rewind undid `--partitions`. | The copy takes today's wish, and splits again. |
| 16.144 | A rewind that a purge overtook left its copy, with the purged data. | It drops the copy. `doctor` names any that a kill has left. |
| 16.148 | A second rewind did not name a purge from before the first. | It asks every record that has had the name since the moment. |
| 16.151 | A time after a drop gave the newest moment, even if the store had missed the last writes. | It is refused, unless the archive reaches to within 0.2 s of the drop. |
| 16.152 | A time in an outage of the store gave a mark from its beginning. The check for later writes went by names, and missed a segment that went on past the mark. | It reads that segment too. |
| 16.160 | With `--every 1s`, partitions were restored up to 2.9 s early, since I had allowed marks 2 s of slack. | Marks begin twice in each `--every`, and the slack is 0.2 s. Any more is refused. |

A later sweep found 16.51 (seed 8302233, with the archive in every trial): the controller stopped on an invariant if a database was dropped between the end of one split and the beginning of the next.
