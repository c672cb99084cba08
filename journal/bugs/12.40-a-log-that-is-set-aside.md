# 12.40 to 12.43: a log that is set aside

The fix for [1.1](1.1-late-mounts.md) keeps a log that a start found incomplete. A second reader found four faults in it, before any release had it.

| bug | how it showed | fix |
| --- | --- | --- |
| 12.40 | One flipped bit in a lone replica's checkpoint kept its neighbours' deleted values on disk for as long as nobody ran `accept-loss`. Version 0.3 purged them on time | The files are rid of the replicas that do not need them, once one has waited for a quarter of its interval, which is as long as any segment may stay |
| 12.41 | A database with no file and no checkpoint, whose segment could not be read, was not found at the start. So its only copy was removed within a second. With several folders its new replica could land in another, which did not answer for those bytes | A replica that the first listing names, and that no folder showed, is put in the folder with such a log. That waits for it like any other |
| 12.42 | A host that went back to 0.3 kept the files for good, and its purges said "every copy" | A checkpoint of format 4 lies beside them, at which 0.3 stops (`log/bar.h`) |
| 12.43 | On a file system without hard links, a damaged log failed every start | The files are copied instead |

## 12.40 sets two promises against each other

| option | why not |
| --- | --- |
| keep the files, and say why purges wait | One tenant's fault puts off another's deadline without limit |
| set nothing aside if the bytes are wrong rather than missing | A file that is half copied has a wrong checksum too |
| delete the files after a quarter of the interval, if some neighbour has gone on | Built first, and wrong. They can be a lone replica's only copy, so it lost confirmed writes with no operator's word |
| **wipe the neighbours that have gone on, and keep the rest** | chosen |

The chosen one was at first passed over, because a damaged segment can't be divided, and because the rest seemed of no use as a folder. But most of what sets a log aside leaves every segment
readable: a checkpoint or a segment that is missing, or a flipped bit in a checkpoint or a record. Where some bytes can't be divided, the data outranks the deadline: they stay, and the purges wait and say why.
The quarter is 42 hours by default, and counts from when the files were set aside. Until then the folder can be put together for the neighbours too.

| how to wipe | why, or why not |
| --- | --- |
| in place, as [the live log does](../wiping.md) | After a crash in the first round, a segment that is set aside can still be the live one |
| **in a copy, which is renamed over it** | Chosen. A crash leaves one or the other. It needs room for one segment, and changes the file's date, so the manual's steps have changed |
| remove the neighbour's checkpoint | Once the files are put back, its wiped record makes the last batch look torn, and the waiting replica's writes in that batch are dropped |
| **empty that checkpoint** | Chosen. A start takes it for damage, so it excuses those records, and does not trust that replica |

## Restarts

The quarter at first counted from each start, so that no wrong clock could shorten it. A host that never stayed up for that long then wiped nothing, and its neighbours' purges waited for ever.
The bar now has the date. A clock that is fast at a restart can shorten the quarter, but only databases that are whole again are wiped, so that loses nothing. The test is `SetAsideLog.AndStaysPurgedOnAHostThatKeepsRestarting`.

## The rest of 12.41

A check of the known issues on real processes got a receipt that said "every copy", beside a set-aside log that had the value. The database had left the host, the disk had gone back, and the segment could not be read.
So a folder with such a log counts as unread, and a purge names its host if that once held the database. The cost is that a rebuild, or a removal, does not count that host as heard until the log has gone.

With two such folders, a replica answered only for the one that it was put in, and the other's log, its only copy, could be removed. A database that no folder showed now answers for every folder's, and each waits for it.
The tests are `UnreadableSegment.IsNamedByThePurgeOfADatabaseThatHasLeftTheHost` and `TwoUnreadableSegments`.

## 12.42

Setting files aside only at format 4 would have left bug 1.1 open until `upgrade --finish`, and for a folder whose label has yet to arrive. A step in the manual would have left the claim false for whoever missed it.

## Restarts

The quarter at first counted from each start, so that no wrong clock could shorten it. A host that never stayed up for that long then wiped nothing, and each restart made the neighbours' purges wait again.
The bar now has the date. A clock that is fast at a restart can shorten the quarter, but only databases that are whole again are wiped, so that loses nothing. The test is `SetAsideLog.AndStaysPurgedOnAHostThatKeepsRestarting`.

## What remains

- Bytes that can't be divided hold up every purge in the folder until the waiting replica is dealt with. A torn last batch is enough, and so is a segment of format 1. That is [23.160](23.160-a-log-that-cannot-be-divided.md).
- Without hard links, a start on a damaged log needs room for a copy of it.

**Tests.** `tests/admin/set_aside_log_test.cc`, `tests/log/set_aside_test.cc`, and `test_the_last_release_refuses_a_folder_whose_log_is_set_aside`. The simulation missed these because each of its damaged replicas soon has a peer to catch up from, and its disks all have hard links.
