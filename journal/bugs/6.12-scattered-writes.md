# Scattered writes held rewrites back beside an idle pool

## How it showed

A tenant with an interval of 8 s wrote all over 400 slices. Its purge fell 26 to 43 s behind, where 13.4 s is promised, with no refusal.

## The cause

The record showed exactly 64 rewrites every 6 s. A rewrite needs two rounds of the database's one editor, and only 64 could wait for them. Each round also takes in the top, which writes
over a hundred files, and the disk took those one at a time however late the rewrites were.

## The fix

While rewrites are behind, and the last one waited longer for the editor than for the pool, up to 1,024 share a round. A job that is behind also lifts the limit on its replicas' disks for 3 s.

That left a collapse, with *fewer* writes. A round readied 500 rewrites at one moment, the worker took about ten, and the rest waited for another round, which wrote their runs again. There were six refusals
for each rewrite, beside a pool that was mostly idle. In such a rush a refused rewrite now keeps its inputs and asks again, for up to half of the allowed lateness, and 7 s at most.

Worst lateness on simulated hosts, with 400 slices and an interval of 8 s, seed 1. The bound is 5.4 s.

| 30 keys are written after each | 50 ms | 0.5 s | 2 s |
| --- | --- | --- | --- |
| disks that take 4 to 8 ms: before, now | 2.7, 3.2 | 14.7, 2.0 | 0.4, 0.4 |
| 8 to 16 ms | 15.2, 16.2 | 4.8, 6.2 | 19.1, 6.0 |
| 12 to 24 ms | 33.4, 27.5 | 23.9, 21.9 | 8.7, 13.3 |

## On slower disks

Timing each round of the editor showed five more causes there. None is the rate of writes, which is why slowing the writer to a fortieth had not helped.

| cause | fix |
| --- | --- |
| Choosing the slices to drain read the top run anew for each, one after another. One step took 12 s | One cursor skips through it |
| After a refusal, offers go without their inputs. Each small job then held a worker's slot while it read a slow disk, which caused more refusals | A small job is weighed after 10 ms, not after a second |
| Flushes and drains wrote several files for each slice in an interval, and overwritten slices were cut in two | A [pressed](../../docs/engine.md#the-top) database writes only what its rewrites need, and installs results twice in a round |
| Backups fetched 16 small files at once, and four threads named them | 64 while jobs are behind, and 16. With 64 always, a slow host's log waited behind them, and missed a purge in seed 68 |
| Old files stayed: two were removed at a time, and [the sampler held some](9.41-sampler-held-old-files.md) | 16 at a time once they wait |

Worst lateness over five or six intervals, as above. "Now" also counts old files that are still on a disk.

| 30 keys are written after each | 50 ms | 0.5 s | 2 s |
| --- | --- | --- | --- |
| 12 to 24 ms: before, now | 24.3, 2.6 | 13.8, 2.2 | 11.9, 2.0 |
| 24 to 48 ms | 37.6, 5.5 | 36.6, 4.3 | 23.1, 4.3 |

On real processes whose every write, sync, rename and removal took 10 ms, the first load was 45 s late and growing, and is now 5.0 s. Those are single runs, at a load average of 60 to 80 on 32 cores.

## Still open

A slice that has been written takes two files in an interval, where an idle one takes one: its new writes must be in a file that all replicas have before its rewrite. So some disks bear an idle database and not a
written one. That shows at 50 to 100 ms, where an idle one is 3.6 s late.

Slowing writers can't cure that. One `MSET` with a key for each slice incurs the whole cost, before anything is behind. Handing the writes to the job [from memory](../unflushed-writes-in-rewrites.md) would, but
backups could then not build the output themselves.

Asking early does not cure it either. A rewrite waits twice for a round of the editor, which takes over 2 s at 50 to 100 ms. Earlier asks only make the rounds fuller, and
nothing foretells the first slow one. Worst lateness over eight intervals, with 30 keys written after each 2 s, and in brackets over the last five:

| a pressed database | 36 to 72 ms | 50 to 100 ms | 70 to 140 ms |
| --- | --- | --- | --- |
| as it is | 5.9 (5.9) | 7.9 (7.9) | 16.1 (14.3) |
| asks 0.25 of an interval early | 6.7 (6.2) | 7.7 (7.7) | 16.9 (16.9) |
| asks 0.4 early | 7.6 (4.5) | 7.7 (6.0) | 15.4 (12.6) |
| and drains its top at 0.55 | 6.5 (3.9) | 7.9 (6.4) | 15.5 (12.8) |

None keeps the bound of 5.4 s, and the last two make up to a fifth more rewrites, so none was kept.

## The test

`Crowded.WritesAllOverManySlicesMakeNoRewriteLate`, `NorDoFewerOfThem`, `NorOnSlowerDisks` and `NorOnFarSlowerDisks`. The simulation's databases have too few slices.

## Cost

Tenants feel it while rewrites are behind. These are medians and ranges of three runs of that load, with the versions in turn, on one 32-core machine with a load average of about 130. A second tenant sets one key every 5 ms.

| | version 0.2 | now |
| --- | --- | --- |
| the most that the purge was behind | 26.1 s (25.7 to 29.8) | 11.8 s (11.5 to 12.5) |
| the second tenant's p50 | 6.3 ms (5.5 to 7.1) | 11.2 ms (9.9 to 11.2) |
| its p99 | 27 ms (25 to 32) | 64 ms (62 to 75) |

While a database is pressed, reads ask more top runs, and slices can stay at up to twice the slice size. A host may start 24 more threads.

## The shortest interval

Deadlines on such disks and links are now [promised](../../docs/promises.md#rewrites) from an interval of 20 minutes. `Crowded.NorOnTheSlowestDisks...` runs the case at that interval, in place of the expected failure.
