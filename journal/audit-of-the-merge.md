# The audit of the merge

The checks on this page were made by a model that had written none of the product, after [the growth work was merged](merging-the-growth-work.md).
All ran on real processes, on a shared machine of 32 cores whose load was 80 or more. So a missed bound on time proves little here. A lost write, a wrong answer or a false claim always counts.

## Two findings of seed 2650

Its record was gone, so each was made again.

**W18 and W28: `SCAN`, `KEYS`, `DBSIZE` and `INFO` disagreed. The audit was wrong.** It took four moments for one.

| guess | outcome |
| --- | --- |
| A planted hash ended with its last field | Not possible: the cluster on one machine has no such load |
| The last key of the `expire` loop, which lives for up to 2.5 s, ended between two of the commands | **Reproduced** |

That cluster's last steps were repeated 30 times: stop the load, kill both hosts, start them, and compare for 2 s. Of 1,167 comparisons, 14 differed. Each time one such key had gone, its end lay within the comparison, and it never came back.
That this is what seed 2650 met is likely, but can't be proved. The audit now records what differs. Only such a key may go, and it repeats the comparison until none does.

**P17: `last_proved` fell. Both were wrong.** In seed 2701 all 39 falls were under the name of a database that had been dropped or rewound.
`purges` had a row for each dropped partition, which led to [27.100](bugs/27.100-purges-went-by-one-partition.md). And a rewind gives the name to another database, with deleted data back in it, so its figure must fall. The manual and the audit now say so.

## What the list lacked

The pages on promises, partitions, splitting, the archive and moving were read against it.

| id | promise | how a trial checks it |
| --- | --- | --- |
| W49 | A command for all partitions covers each slot once | `DBSIZE`, `KEYS` and `RANGE` of a family that never changes, and a `RANGE` after each `DELRANGE`, through every split |
| S28 | A split fails no request | A drill splits a loaded database in calm. It then splits it four times as the parent's primary fails: the storm had aimed at no partition |
| P21 | `purges` claims no more than has left the archive | The archive is decrypted and searched in each round. `every_copy_through` had had no test at all |
| P22 | `db purge --archive` and `db drop --archive` erase at once | The same search, after each |
| T14 | The archive is encrypted | No marker in an object may be seen before it is decrypted |
| W50, W51, P23, C19 | `CROSSSLOT`, an import that stops or refuses, and deadlines after a rewind | It does not. The list names their tests |

P21 and P22 leave out databases that have been copied, since a copy's archive has the same markers.

## Runs

| seed | program | flags | requests | broken |
| --- | --- | --- | --- | --- |
| 2701 | fefd8cb3 | `--drills 0 --aimed 0 --storm 150 --only split split_a_ledger` | 152,341 | P17, as above |
| 2702 | 27.100's fix | none. It was ended in the storm's first round, since a search of the archive took minutes | 487,179 | B4, B5, B9, P1, P2, P8 and S5, all on time; P6 |
| 2703 | a62e5e4c | `--drills 0 --aimed 0 --storm 180 --only split_as_primaries_fail` | 204,960 | P17 |
| 2704 | a62e5e4c | `--upgrade-from` 0.5, `--drills 50 --aimed 60` | 553,626 | **T12**; W28 and W33; B9 and P1, on time |
| 2705 | 92a4dc99 | `--drills 0 --aimed 130 --storm 170`, with only the ways out and the splits | 246,400 | B9 and P1, on time |
| 2706 | 92a4dc99, with 27.101's fix | `--drills 60 --aimed 100`. It was ended in the calm, to free the machine, so nothing was read back after a last power loss | 664,589 | **P3**, and so P8; B4, B5, B9, P1, P2, P8 and P9, on time |

| finding | cause |
| --- | --- |
| P3 | [27.102](bugs/27.102-a-last-proof-of-no-moment.md), fixed |
| T12 | [27.101](bugs/27.101-metrics-named-tenants.md), fixed |
| Late purges and rewrites, by up to 21 s in 2702, 0.3 s in 2704, 1.2 s in 2705, and 5 s among the examples of some 2,000 in 2706; a write that waited 0.56 s in a move | The hosts' loops waited for a core for 43%, 30%, 45% and 42% of the time, and for over half around three late files of 2702. Their logs show no refusal. That fits [16.161](bugs/16.161-late-rewrites-in-the-audit.md), but it was not proved on a quiet machine. Every file went, and no claim was false |
| P6 | The audit's fault. `db purge` does not wait long for etcd before it begins, and the audit did not run it again |
| P17, in 2703 | The audit's fault. Two dropped databases had had one clone's name, and each has its row. Dropped rows are now left out |
| `last_proved` went back to `null` after a split, 8 times in 2702 and 2703 | The audit had let that pass, and now counts it. It is 27.123, but for two at which etcd and the hosts were away |
| W28, in 2704 | The audit's fault. Before `upgrade --finish` it asked for the lines that `INFO` has gained. It now asks only for the count, and `desks_test.cc` and `counting_test.cc` have the rest |
| W33 | The audit's fault. A cursor now works on another host, as W46 promises. The drill checks that it goes on at the right key, and that another database refuses it |

The archive had 8,900 objects in 2702, and the audit started a process to decrypt each. It now does that itself.

No run has had shards, or the fix of 27.102.

## Why hash fields were the ones that came late

Nearly every late marker that was printed was an expired field of `packed` or `plain`, the tenants with values of megabytes.

| guess | outcome |
| --- | --- |
| A rewrite keeps fields that have expired | No. `purged_through` stayed behind them until they had gone, and those of `hot` went as soon as its keys |
| They lie in the family of members, whose rewrites take longer | Yes. In 2706 those of `packed` took a median of 0.6 s at first and 1.6 s later, beside 0.2 to 0.35 s for its other slices of about that size. Late in 2705 they took some 7 s |
| The search for orphans is slow because the audit adds a collection each second | Not by itself. With no load, a purge of 50,000 such hashes took 0.55 to 1.06 s, and one of as many strings 0.3 to 0.4 s |

That search is a chain of transactions, and comes before the job. Presumably each waits its turn on a busy loop, but that was not measured. At an interval of 20 minutes, 65 s are allowed.

## Other tests that changed

Each was read against its earlier form. Those of the merge itself are on [its page](merging-the-growth-work.md#tests-that-changed).

| change | verdict |
| --- | --- |
| Formats 3 and 4 no longer run: `test_upgrade.py`, `test_migration.py`, `OldExpiries`, and a dozen tests that set one of those formats | As strict, for all that can still happen. Each dropped case needed a running node at format 3 or 4. W31 and U1 now say "the previous release" |
| `OneWrongClock.ThatWasSetBackDuringARestartAtFormat3...` became a test of `clock/` alone | Less: no whole cluster starts on such a manifest with its clock set back |
| `ReturningWaiters.AMoveIsBrief` has an heir that was told who is blocked | Less: nothing times a move to one that was not. The order of answers at such a primary has a new test |
| Four outside cases that ran at format 3 (12.62, 20.11, 20.14 and 20.41) | Their replacements have the same scenes and assertions, on simulated machines. `ABackupThatSpansTheUpgradeIsAskedAbout` is less by just open bug 27.21 |
| The simulation excuses "members may have been given up" during a salvage, and a file in `files/` may have no owner | As strict. The first is a refusal, and counts once that salvage has ended. The second excuses no marker |
| `test_receipts.py` asks for 0.6's sentence about one clock | As strict |
| `DepartedClients.NorDoesOneInABlock...` makes one write first | Stricter: it had passed without its fix |
| `ClusterClientTest.AnOrdinaryDatabaseIsOneShard` has two lines for followers | As strict: each line is matched |
| The geo search over the pole has its corner just inside the map | As strict. The very edge is now compared with a real Redis |
| `ARefusalOfOperationsQuotesTheLimitOfTheWhole` sends two heavy writes, and its share is all of the limit | As strict on the refusal. It no longer shows a share that differs from the whole. T11's "as documented" now has a cap on one request's weight, which 25.33 needed |
| Tests that reach a host's replicas or its log now go through its shards | Only their calls changed. No test's name was lost |
| The expected failure of 23.131 became an ordinary test | Stricter: the same load and bound, and no host may step aside. The cases at 200 ms and 500 ms are new, and watch for 1.5 intervals, not 2. The second is the expected failure of 27.70 |
| `SlowClone`'s source has two replicas, since a clone now has as many as its source | As strict. It now asserts that the clone is on the two slow hosts. The source's purge is checked on two disks, not three |
| The simulation's operator gives copies and partitions the usual number of replicas before a lasting fault (seed 53) | The seed's failure was the test's: the clone rightly had its source's two, and `copies_replicas_test.cc` checks that rule. At first it also mended one that had too few though nobody had asked for two, and now does not. The check of copies itself is unchanged |
| `Rdb.ARealServerLoadsWhatIsWritten` writes Valkey's form if the server is Valkey (27.81) | As strict. The assertions are the same, and so is the file that Redis gets. A new test of `Transfer` checks the bytes of both forms |
| The case of 14.5 on real processes became two simulated tests of `Consumers` | Stricter as a guard, since the old case was allowed to fail. **Narrower:** they count one link's bytes beside 400 consumers, not processor time beside 800. Work for each idle consumer that sends nothing would pass, so the old case came back too. It then failed, and 14.5 is open again |
| Two tests of `admin` look for a partition on its own shard (af5abc41) | As strict: only the lookup changed. **That commit also dropped the planted bug `ask-no-primary-on-another-shard`, which its test did not catch.** So nothing shows that `Shards.AConnectionOnAnotherShardHearsOfANewPassword...` can fail |
| `PartitionReportTest.OnlyTheWholeSaysThatItIsPurged` (27.82) | It is new, and that fix changed no other test |
| `Shards.ALoneBusyShardGetsMostOfTheCache` takes the most of eight passes, since a rewrite can empty the cache (74352706) | Stricter on the limit, which each pass must keep. It was less so on the share, which had to pass a half only once. Now it must in four passes |
