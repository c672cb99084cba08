# 27.121: `purged_through` forgot what a rewind had replaced

**Found by** [a check of the merged work](../checks-of-the-merged-work.md), on real processes.

**How it showed.** A database was rewound while one of its hosts was away. A key was then deleted and purged. `purged_through` and `last_proved` passed the delete, while that host's disk had the value.
`purges` did name the host, as having "an earlier database of this name", but `db show` gave only the figure.

**The cause.** A rewind's copy has an id, holders and former holders of its own. The [proof](../proved-or-unknown.md) read only those, though to its tenant it is the same database.

**The fix.** A proof also reads the records that the database has replaced, directly or not. It is unknown while any of them has a holder, or a folder that once held one is unread. The copy's `last_proved` ends when it takes the name.

**What lost**, untried. Copying the original's holders into the copy's record, as former holders: a host that answers may have yet to erase the original. Counting every folder, as after a rebuild: in a large fleet some host is always away.

**The cost.** A report reads one more record for each database whose name was used before. Without etcd, the figure of such a database is unknown.

**The test.** `Rewind.ProvesNoPurgeWhileAHostThatHadTheOriginalIsAway`.

## 27.126: it forgot the deadlines too

A key was deleted, the pool was paused, and the database was rewound to a later moment. 12 s past the key's deadline every host still had it, and `purges` said `on time`. Without the rewind it said `late`.

Lateness gives a copy an interval of grace from its creation, and a rewind's copy is new. [25.13](25.12-a-copy-that-forgot-the-present.md) had mended that for the archive alone, and four other places had the same rule.
All five now ask `purge::GraceFrom`. The test is `Rewind.HidesNoLateness...`.

## Three small ones

| bug | what was seen | cause | test |
| --- | --- | --- | --- |
| 27.122 | A site's restore gave 3 replicas to a database that had got 4 while it was idle | The digest that decides on a new snapshot left that number out | `LostSite.HasTheReplicasThatADatabaseGotWhileIdle` |
| 27.123 | `last_proved` became null in a split, if a host was away | The child did not inherit it | `SplittingTest.TheLastProofOutlasts...` |
| 27.124 | After a rewind and a new password, a restore from before the rewind got a generated one | It took the original for dropped | `Rewind.LeavesARestoreOfAnEarlierMoment...` |
