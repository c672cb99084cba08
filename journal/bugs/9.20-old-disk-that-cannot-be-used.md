# 9.20: `purged_through` claimed too much for a folder that had gone back and could not be used

**Found by** a review of the promises, which had been given an exception for it.

**How it showed.** A host with two folders started with one of them on an older copy of its disk. That folder could not be read, or failed or stuck just after it was. The host answered
`/ready`, and the database was said to be purged past a delete whose value was in that folder.

**Cause.** A failed folder counts with the catalog's figure, like a host that is away. [A replica lowers that figure](4.1-old-disks.md) if its disk is behind, but one in a failed folder corrected
nothing, and a host did not wait for one in a stuck folder before it was ready.

**Fix.** Lowering a figure needs nothing of the disk, so it is now a swap of its own, which every replica makes before its host is ready. A folder that was read at this start counts with what was
found there. One that was not may have gone back to any time, so its figure becomes unknown. It is in the catalog, so it also holds once the host is away.

**Tests.** `OldFolderClaims`, in `tests/admin/old_disk_claims_test.cc`. The simulation missed it because it spoils one disk in one way at a time.

**Cost.** When a host starts without one of its folders, it makes one swap for each database that lay there. Those read as `unknown` at once, until the folder works or is given up. They used to read
as on time for the rest of an interval. A folder that fails while in use takes no figure back.

**What can't be fixed.** A disk that goes back can also bring back a replica that had left it, by a move or a drop. If the host can read the folder, it becomes a holder again. If it can't, then nothing
that any node can see tells that disk from one that has merely died. To be right about the first, every database that was ever on the host would have to read as unknown, and its purges wait,
whenever a disk is dead at a start. That would break the promise that a failed disk affects only the replicas on it. So such a replica is out of a purge's reach until the folder can be read, like
a folder that its host no longer finds. `doctor` names the folder meanwhile. `OneThatCannotBeReadShouldCountForAReplicaThatHadLeftIt` shows it, and is expected to fail.

**Later.** A purge can name that folder without waiting for it, and [now does](../unread-folders.md). The test is `OneThatCannotBeReadIsNamedForAReplicaThatHadLeftIt`.

**Ended** in version 0.6. The figure is [unknown](../proved-or-unknown.md) beside such a folder, and neither purges nor lateness wait for it. The test is `AnUnreadFolder.CountsIfItWentBackAndCannotBeRead`.
