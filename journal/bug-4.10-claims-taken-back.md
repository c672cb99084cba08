# 4.10: `purged_through` went back when a backup was evicted

**How it showed.** After `db purge --wait`, killing a backup took the figure back to before the purge.

**Cause.** The eviction overwrote the holder's figure with what the backup had said when it last fetched files, which is before the rewrite.

**Fix.** It takes the later of the two. That is safe now that a disk which has gone back lowers its own figure (4.1).

**Test.** `ABackupThatOnlyDiesOrRestartsTakesNoClaimBack`.

**Cost.** None.

**What remains.** `db list` and `purges` note nothing, so a figure that only they have shown may be ahead of what is shown while a host is away.
