# Timing 0.6

**The problem.** The manual's figures were single runs of a development build, no peer had been timed since, and the mixes had never run beside one.

These are the runs behind [Performance](../docs/performance.md). Every run is shown, in order. Each series had a fresh 32-vCPU AMD EPYC VM with one disk, and the optimized program, with `neap-load` from the same build.

| series | commit | cases | the VM waited for its host's processors |
| --- | --- | --- | --- |
| first | bba654b7 | `main-job` in turn with the baseline; `rewrite-100b-busy`, `wide`, `flat-out` and the first long `SET` | under 1 s in each run of the main job; 5.5 s in all the rest |
| | | the other two long `SET`s; `mixed` | **214 s** in ten minutes |
| second | 67d2eb0a | `main-job` in turn with 0.5; `cold-1kb` | under 1.5 s in each run of the main job; 3.9 s in the rest |

The second has all of this version's fixes but the last ones for late writes.

## The main job

The baseline, 5e6c4b9, ran under its own copy of the benchmark and load generator, and 0.5 (1509e6ae) under today's. Both are plain builds, as they shipped.

| | baseline | bba654b7 | 0.5 | 67d2eb0a |
| --- | --- | --- | --- | --- |
| thousands of operations a second, rewrites running | 79; 93; 67 | 174; 161; 158 | 88; 81; 98 | 138; 142; 147 |
| the same, paused | 83; 77; 82 | 165; 183; 150 | 105; 89; 107 | 127; 172; 160 |
| write p50, running (ms) | 1.34; 1.30; 1.47 | 0.94; 1.11; 1.04 | 1.49; 1.89; 1.52 | 1.38; 1.16; 1.08 |
| write p99, running | 5.80; 6.43; 8.99 | 3.10; 8.84; 9.05 | 4.41; 8.87; 8.64 | 6.48; 5.03; 4.41 |
| write p99, paused | 3.14; 5.44; 7.37 | 1.94; 3.37; 2.41 | 2.92; 2.83; 2.72 | 2.23; 3.04; 2.27 |
| running over paused | 1.85; 1.18; 1.22 | 1.60; 2.63; 3.76 | 1.51; 3.14; 3.18 | 2.90; 1.66; 1.94 |
| read p99, running | 1.85; 1.90; 2.38 | 1.11; 1.57; 1.48 | 2.63; 4.35; 3.05 | 2.51; 1.88; 1.91 |
| rewritten per worker CPU-second (MB) | 147; 148; 145 | 438; 412; 434 | 338; 326; 362 | 383; 404; 442 |

The first two columns are of one VM, and the last two of another. The rate is 2.0 times the baseline's, and 1.6 times 0.5's. With rewrites running, write p99 is within the noise of both, and worse than the baseline's in two pairs of three.
67d2eb0a has 0.88 of bba654b7's rate. Those were on different machines, so the two were then timed against each other.

## What the last fixes cost

These are release builds of bba654b7 and 1c360849, alternately, in thousands a second. Every run is shown.

| | bba654b7 | 1c360849 | medians |
| --- | --- | --- | --- |
| `SET`, one database | 43.5, 42.5, 47.6 | 39.1, 45.5, 36.9 | 0.90 |
| `SET`, 24 databases | 54.3, 52.9, 53.1 | 45.6, 51.7, 47.8 | 0.90 |
| pipelined, one | 268, 358, 357 | 293, 322, 323 | 0.90 |
| pipelined, 24 | 389, 445, 492 | 389, 414, 436 | 0.93 |
| main job, rewrites running | 146, 104, 124 | 112, 104, 132 | 0.90 |
| main job, paused | 149, 133, 144 | 115, 123, 131 | 0.85 |
| write p99, running (ms) | 2.99, 4.49, 24.5 | 8.60, 3.71, 3.17 | |

**They probably cost a tenth,** though only two pairs of ranges don't overlap. The fixes were timed together, and not profiled.
The suspects are [the rule for late writes](late-writes.md#writes-that-seemed-young), with its `poll` for each batch and larger coroutines, and the second look at members' links in a full turn. Neither explains the pipelined rows well.

## Kvrocks's writes had stalled by our mistake

In every earlier `wide`, Kvrocks did about 850 `SET`s a second, because each `WAIT` ran to its limit of 200 ms.
The benchmark started it with 32 workers, and tried 4 while looking for its best setting. A worker that is taken away stops within a minute, and the leader then no longer hears the replicas that it had accepted.

The first test of that guess seemed to refute it, since it looked only seconds after the change. Group syncs, the replication delays and `PUBLISH` were then tried in vain.
With a minute's wait, two servers that started with 32 workers did 425 writes a second, all timed out, and two that started with 4 did 4,000 to 5,500, with none. That was on a busy machine. The benchmark now starts with 4.

## A short window flatters `SET`

`wide` times each kind for 0.4 s, and tunes a peer by probes of 0.13 s. So `SET` also ran by itself, through `flat_out.time_server` with `wide`'s clients and strings, for 4 s after probes of 0.5 s.

| thousands of `SET`s a second | Neap | Valkey | Kvrocks | Kvrocks without `WAIT` | over the best durable peer |
| --- | --- | --- | --- | --- | --- |
| in `wide` | 76.2; 65.8; 73.3 | 28.0; 27.5; 25.4 | 25.7; 27.8; 29.0 | | 2.73; 2.36; 2.53 |
| for 4 s | 66.9; 67.5; 53.6 | 46.2; 43.3; 41.4 | 28.0; 30.2; 22.4 | 49.1; 51.1; 37.4 | 1.45; 1.56; 1.30 |

Valkey is much faster in the longer run. The likely cause is that the short probes choose the wrong number of threads, which was not shown. The README gives the lower ratio, where it once had 4.8, and `wide`'s other writes may be flattered as much.

## The mixes

| flat out, thousands a second | Neap | Valkey | Kvrocks | Kvrocks without `WAIT` |
| --- | --- | --- | --- | --- |
| mostly reads | 116; 120; 128 | 110; 106; 128 | 76.6; 82.3; 91.8 | 102; 103; 103 |
| CPU for each, us | 58; 59; 54 | 71; 73; 60 | 82; 89; 80 | 74; 73; 73 |
| mostly writes | 49.6; 47.7; 44.1 | 53.0; 56.2; 64.3 | 23.7; 26.5; 24.7 | 35.8; 37.4; 36.5 |
| CPU for each, us | 113; 116; 125 | 68; 64; 57 | 252; 226; 241 | 188; 178; 183 |

The aim of twice the best durable peer is missed. [The loops are full](tracing-the-tail.md#what-stands-in-the-way), and [shards](shards.md#what-it-gains), which would add more, are not the default. The peers can't join `mixed` itself, since the load generator has no `WAIT` at a fixed rate.

`mixed` sustained 17,700, 73,800 and 110,700 of the reading mix, and 5,500, 15,700 and 17,500 of the writing mix, while the VM was starved.
There was no time to run it again, so those are lower bounds. An earlier build sustained 110,700 and 21,000, once.

## `wide`

| | three runs |
| --- | --- |
| `GET`, thousands a second: Neap | 224; 214; 198 |
| Valkey | 271; 220; 274 |
| Kvrocks | 249; 247; 270 |
| geometric mean over the better peer: reads | 0.84; 0.87; 0.82 |
| writes | 2.42; 2.33; 2.23 |
| all kinds | 1.60; 1.58; 1.51 |
| the worst kind, a pipelined `SCAN` | 0.36; 0.37; 0.28 |
| a lone `SET`, us | 791; 461; 480 |

## Rewrites

Three runs of `rewrite-100b-busy` went side by side, each with three jobs. The worker took 1,207, 1,200 and 1,209 ms of CPU for a job, all nodes 7,270, 7,217 and 7,194, and RocksDB 5,077, 5,132 and 5,377.

## Cold reads

**At bba654b7 the case failed all three times, in its fill.** With two copies on one disk, 5, 3 and 25 `HSET`s of 200 KB got `TRYAGAIN writes are held back`, behind 100 to 170 MB that awaited a flush.
That is the engine [slowing writers](../docs/engine.md#slowing-writers), but earlier builds bore the fill with one copy, and the cause was not looked for. The fill now allows 2% of refusals, whose keys must then read as absent.
At 67d2eb0a the three fills had 0, 25 and 0.

| a second | Neap | Kvrocks |
| --- | --- | --- |
| `GET`, thousands | 69.5; 75.6; 80.6 | 63.5; 63.7; 62.1 |
| absent keys, thousands | 273; 280; 290 | 193; 195; 178 |
| `HGETALL` | 3,290; 3,504; 3,756 | 4,877; 4,961; 4,031 |
| `ZRANGE` | 1,774; 1,815; 1,790 | 4,959; 5,033; 4,005 |
| `XRANGE` | 2,000; 2,114; 2,147 | 4,699; 4,708; 4,171 |

fio did 150,000, 122,000 and 134,000 reads a second.

## The simulated figures

    build/targets --only 'pool-short-loss|scattered' --first-seed 7200001 --seeds 5

| at bba654b7, the worst of five fresh seeds | Neap | RocksDB's rule |
| --- | --- | --- |
| the smallest pool after a power loss of 0.1 intervals | 1.00 | 1.70 |
| waste, with a burst every 1.5 intervals | 1.84% | 12.5% |

**The 2.80 that the README gave for RocksDB's rule did not come back.** Fourteen more runs of one seed each gave 1.64 to 1.71. The old figure was taken with the admission and retries of 0.1, and today's run gives both rules the present ones.
The rule's other figures in [the scheduler's page](../docs/scheduler.md#figures) are as old, and were not taken again.

## Not timed again

`cold-100b`, ingest, floods, failovers, idle replicas, background work, the archive, and every case of [Scaling](../docs/scaling.md). [Their last figures](figures-before-0.6.md) are kept.
