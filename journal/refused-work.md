# The work that 0.5 left out

It has since been [merged into 0.6](merging-the-growth-work.md). The [last section](#what-became-of-them) says what became of its bugs. The rest is as it stood at 0.5.

After 0.4 came partitions, the archive, import, expiring hash fields and faster paths. CI refused that work three times, each time for a different test that failed only now and then.
Version 0.5 only fixes bugs, so it starts from 41716b6 again.

| commit | holds |
| --- | --- |
| 15675624 | all of that work, as one commit, since its own were not recovered. Its journal is the source of this page |
| 39864d98 | puts the tree back to 41716b6. |
| 304aff96 | that work merged with 0.5 and the rules of 0.6, as format 6, with its manual, and with fixes for most of its bugs in rewinds, restores and imports |
| 960bec01 | takes it out again |
| fefd8cb3 | brings it back, for 0.6 |

304aff96 could not ship. Its last merges had not been built together. 17.60 and parts of 25.13, 25.15, 25.18, 25.23, 25.25 and 25.26 were open, and one audit of it saw counts of keys disagree.

## Its bugs that 0.4 has too

| bug | state |
| --- | --- |
| [16.100](bugs/16.100-a-seed-that-did-not-replay.md), [15.30](bugs/15.30-a-channel-that-outlived-its-host.md), [12.84](bugs/12.84-a-fetch-that-waits-for-a-dead-host.md), [14.7](bugs/14.6-limits-of-scripts.md) | Carried over unchanged |
| 15.31, 15.80, 15.120, 16.52, 16.75, 16.103; 2.4, 11.102, 12.40, 12.41, 12.62, 14.1 | Carried over or built again; search `bugs/` for the id |
| 15.60, 15.70, 12.81 | Covered by [a rule that needs no detection of a standstill](bugs/20.15-clocks-that-stood-still.md) |
| 17.62 | Found again, and fixed as 21.50 |
| 13.2 to 13.6, 11.41, 14.3 | Carried over, and built on where it had missed its aims. Each has a page in `bugs/` |
| [11.104](bugs/11.103-large-set-algebra.md), [14.2](bugs/14.2-superseded-writes.md) | Fixed in other ways |
| [8.52](bugs/8.52-long-jobs.md) | Carried over and built on. Jobs that suddenly fall below 2 MiB/s are still late |
| 14.4, 14.5 | Only slow, so their cures wait with the rest of that work |
| [15.93, 16.85](bugs/15.93-a-first-host-that-cannot-lead.md) | Shown here too, and carried over |
| 17.20: peaks of 2.01 | It has no fix there. Its seeds were not replayed, but the scheduler is the same, so it is very likely here too |
| 17.60, 17.61, 17.64, 16.170 to 16.172: the costs of 1,200 hosts | They have no fix there. They need many machines, and were not tried. `status` still asks 128 nodes at once, the suspected cause of 17.60 |
| 17.63 | It has no fix there, and was only read for. `db create` still fails at once if no host has registered yet |
| 16.161: late rewrites on a starved machine, at an interval of 8 s | Its experiment showed the same of 0.3 |

**16.175 is not in 0.4.** It was a member of a round of requests that was cancelled while its read went on, and 0.4 has no rounds.
Its test, `test_forwarded_floods_on_large_values_that_are_not_cached`, passes without its fix, and is kept.

**Seed 11009960** was replayed on 15675624. The simulation had made the pool's only worker garble its patches for good, and no job fell back to a whole file. That is 21.100 here, and is fixed.

## What was open in that work alone

| bug or seed | what was seen |
| --- | --- |
| 11001166, 11012261 | A hash with expiring fields answers that members "may have been given up". Untraced, and perhaps a loss |
| 11012951 | A field was served after its end. Untraced |
| 11004398, 11006025 | A lasting fault stopped writes; an abort in the simulation's `markers.cc`. Untraced, so it is not known whether 0.4 has their causes |
| `test_splits_lose_nothing_and_leave_nothing_behind` | Now and then a split is refused since a host "would need 0B more" and "has 0B to spare". This caused the last refusal |
| 17.120 | A host with 1 GiB runs out of memory under bulk writes, where 0.3 did not. A small trial of 7af6fb2b did not show it: with such a host's settings but no cgroup, it peaked at 620 MB, and 0.3 at 450 |
| 16.76 | An overload collapses, above all over TLS |
| 15.1, 17.121 | Beside a flood, a quiet tenant's p99 is 1.6 times that of 0.3 |
| 17.2, 16.173 | New commands fail until an upgrade is finished; a restart costs the archive 11 requests for each database |

A second reader found that it had weakened some expected failures rather than fixed them: in `one_way_test`, `crowded_test`, two clock cases and the schedule's limits.

## What became of them

| bug or seed | in 0.6 |
| --- | --- |
| 17.60, 17.63, 17.64 | [Fixed](large-fleets.md) |
| 17.120; the split that "would need 0B more" ([25.34](bugs/25.34-a-split-that-needed-nothing-more.md)); 25.13 and 25.26 | Fixed |
| 17.2 | New commands get a clear refusal until the upgrade is finished |
| The counts that disagreed | [The audit's own race](audit-of-the-merge.md#two-findings-of-seed-2650), most likely |
| The five untraced seeds | No tracing of them is recorded. 11001166 and 11012261 look like [a refusal during a salvage](audit-of-the-merge.md#other-tests-that-changed), which is not proved |
| 17.61, 17.20, 16.170 to 16.173, 16.76, 15.1, 17.121, 14.4, and parts of 25.15, 25.18, 25.23 and 25.25 | Open: see the [known issues](../docs/known-issues.md), which also say how far 8.52 and 14.5 are cured |
