# 30.43, 30.172, 30.50, 31.26, 30.129 and 30.132: An erasure depended on who stayed to do it

**Found by** tests of operators' commands, of guards and of the archive, by models that had not written them.

| id | how it showed | cause |
| --- | --- | --- |
| 30.43 | `db purge --archive` was killed. The hosts were purged, and the value could be restored for all of `--keep`. | The command stored the archive's part only after the hosts had finished. |
| 30.172 | `db drop --archive` of a database that was set aside exited 0, left the archive whole, and named no clone. | It had an ending of its own. |
| 30.50 | After a rebuild, a dropped database never left the archive while hosts kept restarting. | Each controller counted `--keep` afresh, in memory. |
| 31.26 | A site's restore brought back a database that was dropped while the store was down. | Only its primary retried the drop's note, in memory, and the janitor rests for up to an hour. |
| 30.129 | `db purge --archive` ignored `--timeout`. | Each error named a new object, and passed for progress. |
| 30.132 | It destroyed every earlier moment without asking. | |

**The rule.** A wish to erase is stored whole, in one swap, and the cluster carries it out.

| way to end | the swap | who does the rest |
| --- | --- | --- |
| `db drop`, with `--archive` or not; of a database that is set aside; of an unfinished copy | `admin::Ending` stores the drop, its date and the archive's part in the first partition | Holders erase it. The controller passes it to the other partitions, and its janitor sweeps as soon as it sees the record, and retries within 30 s |
| A drop during a rewind | The same | The copy's primary drops the copy, unless a rebuild has touched either record |
| `db drop --archive` of one that was dropped | `erase_before` in the first partition | The controller, as above |
| `db purge` | `purge_before` and a count, in the first partition | The controller asks each partition whose count is less |
| `db purge --archive` | Those, and `erase_wanted` | Each primary makes that `erase_before` once it is purged so far |
| A rewind's switch | Its own, since it must also win the name | As before |
| One that a rebuilt catalog lacks | None | The janitor, `--keep` after the time in the rebuild's mark |

Earlier databases of the name each take a swap. Those come first, so a command that is seen to have done anything has stored them all.

**Why `erase_wanted`.** Setting `erase_before` at once needs no new field. But from then on a sweep leaves only the newest snapshot, and no mark is made until every partition is clean. The purge of a large database takes hours, in which a partitioned one would have had no new moment.
A database that ends while a wish waits has no clean snapshot, so all of it goes. A drop therefore gives its caution, and a rewind waits.

**32.160.** A test of the first version, by a model that had not written it, found two steps that only the command hurried: the mark after which a partition's old snapshots go, and the sweep of a database that is left out. The partition's primary now asks for the mark, and the other's sweeps.
For those few seconds a rewind can still reach an earlier moment, and says that it undoes the purge. If that sweep's host restarts, the janitor's next round does it.

**Asking.** `db drop` refuses without a terminal or `--yes`. The two erasures that 0.6 did without asking, a purge and the drop of a dropped database, ask only at a terminal, so that scripts go on working.

**Tests.** `tests/archive/endings_test.cc` kills each command after each of its first ten round trips to the catalog, with and without partitions. Two tests in `tests/e2e/test_archive.py` cover the questions and the report.

**Cost.** The first partition is asked before the others, which adds a round trip. A partition whose request takes the command over a second more may be purged twice. The controller lists a dropped database's folder once more.
In format 6 a purge's wish can't be stored, so a killed `db purge --archive` must be run again. While the store is down, the janitor tries each dropped database every 30 s, and not every 2 minutes.
