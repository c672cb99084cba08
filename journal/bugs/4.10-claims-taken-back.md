# 4.10: `purged_through` went back when a backup was evicted

**How it showed.** After `db purge --wait`, killing a backup took the figure back to before the purge.

**Cause.** The eviction overwrote the holder's figure with what the backup had said when it last fetched files, which is before the rewrite.

**Fix.** It leaves the figure alone. Taking the later of the two was tried first, and [claimed too much](4.1-old-disks.md).

`purges`, `db list --json`, `why` and the JSON of other `db` commands also printed figures that they did not note, and a host that is away counts with the noted one. They
now note them first. A note is no longer given up because someone else has raised a figure meanwhile.

**Tests.** `AFollowerThatOnlyDiesOrRestartsTakesNoClaimBack`, and `tests/e2e/test_shown_figures.py`.

**Cost.** A report makes one swap for each database whose figure has risen since it was last noted, 32 at a time. Not measured on a large fleet.

**The dashboard** noted nothing, since it asks all the time. It now notes the figures of just the databases that it shows, at most 20 for a page. If one can't be noted, because a host has died since
its last look, it asks that database again. The test is `test_nor_is_one_that_only_the_dashboard_showed`.

**Without etcd no fix is possible.** Take an operator who can't reach etcd, and who is shown a figure. One host then goes away. In one history that is all. In another, that host starts on an older copy of its
disk, reaches etcd, lowers its figure, answers `/ready` and dies again, while its peers are cut off from both. The peers and the operator see the same in each, and in the second the figure is false.
So whatever they may have kept, they can't repeat it, and must [say that it is unknown](9.21-figures-without-the-catalog.md). That is so even for a figure that had been noted, so showing only those would not help.

When etcd returns, the figure is the one from before the outage. A later one would have to come from the hosts that saw it, and those may be the ones that are away: a catalog and three dead hosts look the
same whether they died before a purge or after it. Peers could pass on some figures when only one host is away, but the promise would still not hold, and each would need a proof that this host had not started since.

Both figures are true: the later one claims less. Showing none without etcd would only move the fall, to the moment that etcd goes. `test_nor_is_one_that_was_shown_while_etcd_was_down` is expected to fail.

Showing no more than the noted figure during an outage would keep it from falling when etcd returns. But it would still fall to unknown when a host goes, and would hide every purge that is carried out meanwhile.

An empty database is purged through now, which no clock may vouch for in the catalog. So it is noted only about once an interval.

**Ended** in version 0.6, by [two figures](../proved-or-unknown.md). `purged_through` is null while a host is away, and never an earlier time. `last_proved` is shown only as it is stored.
The tests are `OldDiskClaims.NoFigureFallsThoughTheCatalogIsDownForAPurge` and `test_no_figure_falls_though_etcd_is_down_for_a_purge`.
