# 1.1: disks that were mounted under running hosts were overwritten

**How it showed.** After a power cut the hosts started on their bare mount points, and the operator then mounted the disks. Within a second
each host wrote its empty state over the real one. 0 of 1,000 keys were left.

**Cause.** `os::Disk` locked the folder by descriptor, but did everything by path, so it followed the mount. The checkup took a log that was
different for one that had vanished. The simulation missed it because its disks have no paths.

**Fix.** Every call goes through `os::HeldFolder`, by `openat` and its kin. Each second `Disk::CheckInPlace` compares the path with the descriptor.
If they differ the host exits, or does without that one of several folders. A folder that was removed, with nothing in its place, is made anew
and refilled as before. A label with another id, as after `cp -a` into the folder, stops the host too.

**Tests.** `DiskTest.EveryCallStaysInTheFolderThatWasOpened`, `ThoseThatNothingReplacedAreStillWitnesses`, and
`test_a_folder_that_arrives_under_a_running_host_is_left_whole`.

**Cost.** Two `stat` calls a second for each folder. Renaming a running host's folder now stops it.

**Files that are copied into the folder** were still overwritten until their label came, and again by the restart that followed it. `os::Custody` now knows each
name that the host found or made, and the first bytes of labels, segments and checkpoints. It checks before every change. At the first stranger it
refuses all changes, and leaves a note that keeps the next start out. Tests: `CustodyTest`, and `test_files_that_are_copied_in_before_their_label_are_left_whole`.

| way to tell a stranger | why not |
| --- | --- |
| its inode | `cp` writes into the file that is there. And an exact copy of the host's own files, which does no harm, would stop it |
| its time or size | a segment's size is fixed, the host's own writes move its time, and a stray write is damage, to be mended |
| **its name, and a head that starts as the host's does and then differs** | chosen. Salts and checksums differ in eight bytes; damage changes a few, or the first word too |

It costs one cached read of 40 bytes for each commit, an open for each segment each second, and about 150 bytes of memory for each file. A log file or a label that is
cut to nothing under a running host now needs an operator. The simulated disks have no such check.

**A file that was moved in just after a check** was still removed or replaced. That was thought beyond a fix, until a review of the argument. Such a name is now first renamed aside, or exchanged with its successor, and
the file that was displaced is checked again, and put back if it is a stranger. Tests: `CustodyTest.NorOneThatIsMovedInJustAfterTheCheck` and the three after it. It costs one more call and one more check for each
segment or checkpoint that goes; not measured. A file system without `RENAME_EXCHANGE` keeps the race for replacements.

**What can't be fixed.** Neither of these touches the source of a copy. Each has a test in `tests/e2e/test_own_folder.py` that is expected to fail.

- `cp` writes into the file that is there, and may do so between the host's check and its own write. No call writes to a file only if it is unchanged, and locks bind only those who ask for them.
  A lease does hold back whoever opens the file, but the kernel takes it away after 45 s, so not for a host that is frozen. The host sees the mixture at its next check, and leaves its note.
- A host that starts in the middle of a copy finds just what it would in its own folder after some files were lost, and must then go on without an operator. It leaves its note once a file arrives that it did not write.

**A wrong guess.** Treating every folder that was not the latest as no witness would have made this case need `accept-loss`. See 1.3.

## A start in the middle of a copy

The second of those could be fixed after all. The host must go on without an operator, but it need not destroy what it found. A start that finds a loss now first gives every
segment, span and checkpoint a second name (`log/set_aside.h`). They go once each replica that was in the folder is a witness again, or erased. Until then they are the place `kLogSetAside`, of unknown age.

| option | why not |
| --- | --- |
| refuse to start | A log that is really damaged must heal with no operator |
| copy the files | Up to 2 GiB to write before the host serves, on a disk that may be full |
| rename them as they are replaced | A crash between two renames leaves no checkpoint, and a crash in a round leaves segments that the next start removes |
| keep only the damaged database's files | Its records share segments with the others', and their checkpoints must match those segments |
| **hard links** | chosen. They take no room, and a `cp` that still has a file open goes on filling it |

**Cost.** Two listings at each start, and one link for each file after a loss; not timed. While one replica waits for `accept-loss`, its neighbours' purges in that folder wait too, since
their old values lie in the same segments. That is said, and deleting the two folders ends it.

**Tests.** `tests/admin/incomplete_folder_test.cc`, and `test_a_host_that_starts_in_the_middle_of_a_move_loses_none_of_it`, which follows the manual and reads the keys back.
The simulation missed it because a file that it takes away never arrives later.

**What it broke.** See [12.40 to 12.43](12.40-a-log-that-is-set-aside.md).
