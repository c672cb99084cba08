# A second reader's check of folders, receipts and the migration

Someone who wrote none of it read the code for [unread folders](unread-folders.md), the [log that is set aside](bugs/1.1-late-mounts.md) and the
[offline migration](offline-migration.md), and aimed at where two features meet. Each case ran once, on real processes unless it says otherwise, with the released 0.1, 0.2 and 0.3.

## What did not hold

Four faults, all in the log that is set aside: [12.40 to 12.43](bugs/12.40-a-log-that-is-set-aside.md). They are fixed. The manual's way to put a folder together again also
undid, without saying so, the writes of any lone replica that had served meanwhile. It now says to back those up first.

Two limits remain:

- Nobody is asked about a family whose TTL was removed before the migration, since nothing shows that it had one. If it is given a TTL again, its expiries from 0.2 count as the tenant's, and run out once.
- A node of 0.1 or 0.2 that is wrongly vouched for does not exit when it sees format 4. Two such hosts keep the new ones from serving until they are stopped. No write was lost.

## What held

| case | outcome |
| --- | --- |
| a host with two folders starts on a copy of either or both, named in the other order | Purges, a drop and a later namesake name each original. A database made afterwards gets "every copy" |
| a host starts on a copy while the catalog is lost | It is named after the rebuild. After a second loss the receipt says "unknown" |
| a host is upgraded onto a copy, goes back to 0.3, and forward again | Both versions name the original |
| a damaged log on a disk with no free byte (simulated) | The replica catches up, and the files go |
| every old node is only paused, and the operator vouches for them | They take over 3,000 more writes, and all are there after the restart |
| a late host starts with the old package | It serves nothing, and catches up once it has the new one |
| a disk is away through the migration and a purge | The purge names it. Back in its place, it is purged |
| a cluster half way from 0.2 to 0.3, with a clone and a backup | It migrates whole. The answers about expiries outlast a clone, `--from`, a purge, a repeated backup, a restore and a rebuild |
| the catalog is lost before the migration, or just after it | It stops at format 3, and `upgrade --finish` asks about expiries after the rebuild |

The salvage of an unchecked slice (1.4) was read, and not run on real processes.

## Tests that those changes altered

| test | verdict |
| --- | --- |
| `OldDiskClaims`, for 4.1 | Justified. It was expected to fail, and now shows that the host is named and that no purge ends. The figure of a silent holder is a documented limit |
| `OldFolderClaims`, for 9.20 | Justified for the receipt, and exact about its clause. `purged_through` still passes over such a folder, as in 0.3, and the promises say so again |
| the start in the middle of a move | Stricter. It was allowed to fail, and now checks every byte that had arrived, and reads the keys back |
| `Blame.DoctorTellsOfADatabaseThatDoesNotFlush` | As strict. The old one let the fault end by itself, and the check is unchanged |
| `GlanceTest.AFieldIsRead…` | As strict. A desk may pass on any one read, so one proved little. If no field were read there it still fails, and it now checks ten walks |
| `HiddenOverlap.ASalvage…` | Stricter. An expected failure is now a check, and two new tests pin what must be kept |
| `test_formats.py` | As strict, with one more sample. Its last purge now runs at format 4, and `test_upgrade.py` purges at format 3 |
