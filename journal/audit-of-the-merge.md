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

| seed | program | flags | requests | faults | broken |
| --- | --- | --- | --- | --- | --- |
| 2701 | fefd8cb3 | `--drills 0 --aimed 0 --storm 150 --only split split_a_ledger` | 152,341 | 69 | P17, as above |

## Other tests that changed

Each was read against its earlier form. Those of the merge itself are on [its page](merging-the-growth-work.md#tests-that-changed).

| change | verdict |
| --- | --- |
| Formats 3 and 4 no longer run: `test_upgrade.py`, `test_migration.py`, `OldExpiries`, and a dozen tests that set one of those formats | As strict, for all that can still happen. Each dropped case needed a running node at format 3 or 4. W31 and U1 now say "the previous release" |
| `OneWrongClock.ThatWasSetBackDuringARestartAtFormat3...` became a test of `clock/` alone | Less: no whole cluster starts on such a manifest with its clock set back |
| `ReturningWaiters.AMoveIsBrief` has an heir that was told who is blocked | Less: nothing times a move to one that was not. The order of answers at such a primary has a new test |
