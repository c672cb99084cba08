# 25.12: a copy of the past forgot what had happened since

**Found by** a test of the archive by a model that had not written it.

**How it showed.** Three bugs were one.

| bug | what a rewind forgot |
| --- | --- |
| 25.12 | a finished purge. The moment's snapshot was older, so the value was back on every host for a whole interval, and no purge was named. Restores did the same |
| 25.13 | the deadlines. What was deleted before the moment was archived anew, for another `--keep`, and `purges` said "on time" |
| 25.19 | its three replicas, once the cluster's default was two |

**The rule.** Only the data comes from the past. `admin/inheritance.h` has the rest, for rewinds and restores alike.

- Every copy is asked to purge through the last request that its source had, or any database that has replaced the source. That includes a request from *after* the moment, which also covered what was deleted before it.
- The copy of a rewind also purges what is past its deadline, and erases its own earlier snapshots. It takes the name only once it has a clean one. Its archive's lateness has no interval of grace.
- Every copy keeps the number of replicas, a clone too (`ReplicasOfACopy.*`). With too few hosts it gets as many as it can, and a new site says so. A backup's folder does not hold that number, so another cluster gives its default.

**What lost.** Taking the request from the moment's last segment, and no more. That misses a purge that came later. It is all that a site's restore has, and there the moment is the newest.
Rewriting all of a rewound copy: it costs the whole database, where the overdue slices are usually a small share.
Holding a plain restore to its source's deadline: it is a new database, which receipts name, and a whole site's would flood the pool.

**The cost.** A rewind waits for the overdue slices, about the share of the interval that it goes back. If a purge was asked for since the moment, it waits for all of them.

**The tests.** `PastSecret.*`, `Rewind.GivesWhatWasDeletedBeforeItsMomentNoLaterDeadline`, `Rewind.KeepsItsReplicas...` and `LostSite.KeepsEachDatabasesReplicas`.
The first at first passed without the fix: its slice was so small that an ordinary merge erased the value.
