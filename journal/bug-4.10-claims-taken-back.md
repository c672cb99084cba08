# 4.10: `purged_through` went back when a backup was evicted

**How it showed.** After `db purge --wait`, killing a backup took the figure back to before the purge.

**Cause.** The eviction overwrote the holder's figure with what the backup had said when it last fetched files, which is before the rewrite.

**Fix.** It leaves the figure alone. Taking the later of the two was tried first, and [claimed too much](bug-4.1-old-disks.md).

`purges`, `db list --json`, `why` and the JSON of other `db` commands also printed figures that they did not note, and a host that is away counts with the noted one. They
now note them first. A note is no longer given up because someone else has raised a figure meanwhile.

**Tests.** `ABackupThatOnlyDiesOrRestartsTakesNoClaimBack`, and `tests/e2e/test_shown_figures.py`.

**Cost.** A report makes one swap for each database whose figure has risen since it was last noted, 32 at a time. Not measured on a large fleet.

**What remains.** Nothing can be noted while etcd is down, and the dashboard, which asks all the time, notes nothing. The earlier figure is still true. Showing only what has been noted
would end this, but would hide for a whole outage of etcd that purging goes on. An empty database is purged through now, which no clock may vouch for in the catalog.
