# 4.1: `purged_through` claimed too much for a disk that went back

**How it showed.** A host started on an older copy of its disk. While it caught up, and again once it was away, the database was said to be purged
past a delete whose value was in that host's files.

**Cause.** One file of unknown age hid the known age of the others, and the catalog's figure was used in its stead. That figure could only rise.
Both checkers excused such a disk for good.

**Fix.** A replica reports what is known beside what is not. Whenever it reads its record it compares its own measure with its figure, and lowers
that if need be, or becomes a holder again. A file that no manifest names counts as the figure that was on that same disk. The primary and the
controller forget what they had seen of a host once it may have restarted.

**Tests.** `tests/admin/old_disk_claims_test.cc`.

**Cost.** One swap for each replica that is behind its figure. Not measured.

**What remains.** A backup that starts on an old disk, lowers its figure and dies again within 0.3 s is never dialled by its primary. Its eviction then raises the figure to
what its earlier start had said ([4.10](bug-4.10-claims-taken-back.md)). `AndIfItDiesAgainBeforeItsPrimaryHasNoticedTheStart` shows that, and is expected to fail. The claim was right
in a trial in which an eviction raised no figure.
