# 8.94: the controller raised an old disk's purge figure from a late report

**Found by** a review of the fix for [4.1](4.1-old-disks.md).

**How it showed.** A host reported its figure, started on an older copy of its disk, and died. The controller then noted that report, so `purged_through` claimed too much.

**Cause.** Nothing tied a report to the start that had made it.

**Fix and cost.** Those of [8.93](8.93-a-start-that-the-controller-missed.md).

**Test.** `AndIfItsLastReportIsUsedLate`, in `tests/admin/old_disk_claims_test.cc`.
