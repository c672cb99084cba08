# 9.11: the controller raised a replaced host's purge figure from an old report

**Found by** `OldDiskClaims.AndIfItsLastReportIsUsedLate`, when an unrelated change moved the order of its events.

**How it showed.** A host started on an older copy of its disk, lowered its figure, died, and was replaced within a second. The controller then raised that figure again, so `purged_through` claimed too much.

**Cause.** Before it notes a figure, the controller checks that no wanted host has started since it reported. But it notes the figure for every holder, and the replaced host was no longer wanted.

**Fix.** A database's figure is forgotten when one of its hosts stops being wanted. It is learned again once that host has erased its replica.

**Tests.** `PlacementTest.APurgeFigureIsForgottenWhenAHostThatReportedItIsReplaced`, and the test that found it.

**Cost.** If a second host dies before then, its figure in the catalog is older than it could be.

**A wrong guess.** The window between the check and the swap, which [8.93](8.93-a-start-that-the-controller-missed.md) admits. The trace showed the swap 0.8 s after the host's death.
