# 10.43: on a full disk, a host might not be able to remove a log segment

**Found by** a review of the fix for [1.1](1.1-late-mounts.md), which had caused it. It was not seen on a real disk.

**Cause.** A segment or a checkpoint is renamed aside before it is removed. `rename` may fail with `ENOSPC` if the folder has to grow, and the removal then failed too, just when the host needed the room.
The simulated disks remove a file in one step.

**Fix.** If it can't be renamed, it is checked once more and removed where it is.

**Test.** `CustodyTest.AFileThatCannotBeMovedAsideIsRemovedAllTheSame`, which makes the rename fail in another way.

**Cost.** For such a removal, a stranger that is moved in between the check and the removal is lost, as before that fix.
