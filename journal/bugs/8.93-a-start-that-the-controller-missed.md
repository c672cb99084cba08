# 8.93: the controller raised an old disk's purge figure from memory

**Found by** a review of the fix for [4.1](4.1-old-disks.md).

**How it showed.** A host started on an older copy of its disk, lowered its figure, and died before it had answered a ping. 5 s after its first death the controller raised the figure again, so `purged_through` claimed too much.

**Cause.** The controller never saw that start, and noted what the earlier one had reported.

**Fix.** It reads a host's start from the catalog before it asks for figures, and the swap that notes one is [conditional on it](9.21-figures-without-the-catalog.md).

**Test.** `AndIfTheControllerMissesTheStart`, in `tests/admin/old_disk_claims_test.cc`.

**Cost.** A read of etcd for each host of a database that is noted.

**Rejected.** Watching for a lowered figure would miss a disk that is older than the controller's memory, but not than the catalog's figure.
