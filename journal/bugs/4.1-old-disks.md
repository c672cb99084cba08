# 4.1: `purged_through` claimed too much for a disk that went back

**How it showed.** A host started on an older copy of its disk. While it caught up, and again once it was away, the database was said to be purged
past a delete whose value was in that host's files.

**Cause.** One file of unknown age hid the known age of the others, and the catalog's figure was used in its stead. That figure could only rise.
Both checkers excused such a disk for good.

**Fix.** A replica reports what is known beside what is not. Whenever it reads its record it compares its own measure with its figure, and lowers
that if need be, or becomes a holder again. A file that no manifest names counts as the figure that was on that same disk. The
controller forgets what it had seen of a host once it may have restarted.

**Tests.** `tests/admin/old_disk_claims_test.cc`.

**Cost.** One swap for each replica that is behind its figure. Not measured.

**A wrong guess.** The primary was at first to forget a backup's figure when it dialled it again. A backup that started on an old disk, lowered its figure and died within 0.3 s was never
dialled, and its eviction raised the figure to what its earlier start had said. `AndIfItDiesAgainBeforeItsPrimaryHasNoticedTheStart` shows that. An eviction now raises no figure,
so a host that dies together with the controller counts with the last that was noted, which may be an interval old.

The controller could still raise the figure: see [8.93](8.93-a-start-that-the-controller-missed.md) and [8.94](8.94-a-report-that-was-used-late.md).

## When a host has started

The promise excused a disk that went back until its host had *started*. It now says what that takes: the host has told the catalog, which is when it answers `/ready`. No earlier moment will do.

Take any earlier one, such as the process beginning, opening its ports, or telling systemd that it is up. A host gets that far without etcd, so it can with every link cut. Now take two histories in which a figure is shown and a host then dies.
In the first, that is all. In the second, its disk goes back, it starts with its links cut, and it dies again. The catalog, the other hosts and the operator see the same in both, so they give the same figure, and in the second the old one is false.

To be right in the second, they would have to call the figure unknown whenever a host is away. That takes back a true claim at every crash, which was [bug 4.10](4.10-claims-taken-back.md). And it would not be enough, since the
old disk may have a replica that had left it: every database that was ever on that host would be unknown. Telling its peers in place of etcd fails by the same two histories.

So the host must have stored something where others look, and `/ready` waits for just that and for its own registration. Until then a holder that can be asked already counts with what it has measured.
`AndWhileItRunsWithoutTheCatalog` shows that, and `ShouldCountIfItsHostStartsAndDiesUnheard` shows the rest, and is expected to fail.

**Later.** The figure of a holder that is away is a stated limit: `purges` names the host, and no purge ends without it. The test now checks that, as `IfItsHostStartsAndDiesUnheardItIsNamedAndNoPurgeEnds`.
A silent host that is no longer a holder is [named too](../unread-folders.md).

**Ended** in version 0.6. The argument above asked one figure to be true and never to fall. It is now [proved or unknown](../proved-or-unknown.md), nothing lowers a noted time, and `last_proved` keeps the history.
The test is `AnUnreadFolder.CountsIfItWentBackAndItsHostIsSilent`.
