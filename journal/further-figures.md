# Figures that left the manual

The manual gives each figure once, for the present version. These tables were too detailed for it, or are of older builds. They stood there at commit 1483aea, and their methods are in
[scaling](../docs/scaling.md), [large tenants](../docs/large-tenants.md), [the pool](left-the-manual.md#a-measured-fleet) and [the scheduler](../docs/scheduler.md#figures).

## Ten times the size

One run at each size. CPU is that of all nodes and of the operator's command. Memory is the most that any host grew.

| case | what | sizes | CPU, s | memory, MiB |
| --- | --- | --- | --- | --- |
| `tombstones` | 5 `RANGE`s across deleted keys in files | 200,000; 2,000,000 | 0.07; 0.81 | |
| | `SCAN` and `DBSIZE` across them | | 0.03; 0.57 | |
| `range-tombstones` | small `DELRANGE`s | 10,000; 100,000 | 0.03; 0.34 | 1; 3 |
| | `RANGE` and `MGET` among them, unflushed | | 0.06; 0.65 | 1; 23 |
| `mget` | 20 `MGET`s from files | 10,000 keys; 100,000 | 0.49; 3.2 | 15; 32 |
| `multi` | 5 transactions | 10,000 `INCR`s; 100,000 | 0.06; 0.73 | 7; 38 |
| `large-values` | write values of 1 MiB | 200; 2,000 | 2.5; 46 | 269; 329 |
| | read them | | 0.20; 6.1 | 25; 1,310 (the cache) |
| `beyond-cache` | write ten times the caches | 200 MiB; 2,000 MiB | 4.1; 50 | 250; 313 |
| | read all of it | | 1.2; 15 | 8; 65 |
| | 100,000 random reads | | 6.6; 7.2 | 2; 4 |
| `connections` | 10 writes on each | 1,000; 10,000 | 0.17; 1.6 | 24; 192 |
| | 50,000 requests among them | | 7.3; 7.5 | 9; 3 |
| `forwarded` | write and read, at the primaries | 50 MiB; 500 MiB | 0.93; 9.8 | 71; 654 |
| | the same through one host | | 1.1; 12 | 72; 665 |
| `many-databases` | `db create` | 2,400; 24,000 | 5.4; 57 | 16; 75 |
| | `db list` | | 0.13; 1.3 | 2; 20 |
| | `status` | | 0.12; 1.0 | 1; 12 |
| | create one more | | 0.05; 0.06 | 0; 0 |
| | drop it | | 0.66; 3.1 | 0; 1 |
| | `host drain`, of half of them | | 17; 232 | 0; 11 |
| `drops-under-load` | drop 10 idle databases | 500 busy tenants; 5,000 | 2.7; 6.4 | 0; 0 |
| `copies` | `db move` | 200 MiB; 2,000 MiB | 0.50; 2.8 | 2; 3 |
| | a replica catches up | | 1.7; 7.1 | 5; 9 |
| | `db clone` | | 1.0; 7.4 | 2; 2 |
| | `db backup` | | 0.29; 2.1 | 0; 0 |
| | `db restore` | | 1.1; 7.6 | 1; 27 |

The worst growth is that of 1 MiB values: 18 times to write them, and 30 to read them. The smaller run ends before any merge.

Creating, cloning or restoring a database asks 64 hosts for their load, or 8 for each new name if that is more, whatever the size of the fleet.
Two costs depend on more than the job itself:

- **Purging a database, or erasing one that has written lately,** frees the host's shared log. That checkpoints
  every database that changed since it was last freed. Purges and erasures at the same time share the work.
- **A scan passes every tombstone in its range,** about 80 ns each, until a merge or rewrite removes them.

## Many hosts

    NEAP_FLEET_HOSTS=1200 build/admin_test --gtest_filter='FleetSize*' --gtest_output=xml

These come from the simulation, with one database, so they count waiting and not CPU. A real `status` also shakes hands with
every node, at about 2 ms each, and lists every database.

| | 150 hosts | 1,200 hosts |
| --- | --- | --- |
| keys that etcd lists when every host restarts | 154 | 1,204 |
| until the controller knows that hosts have frozen | 1.85 s | 1.65 s |
| `status`, with a fifth of the hosts frozen or off | 0.21 s | 0.43 s |
| `db create`, likewise | 0.22 s | 0.43 s |

A host lists all nodes as it starts only if one was added, removed or changed, or a setting was, while it was down. Each host watches two
others, tells the controller when one falls silent, and tells commands not to wait for it. If the controller itself is lost,
its successor waits 25 ms for each node before it takes over.

## Overwrites

Over 64 connections, with a pipeline of 16. The case is meant for 20 GB, and has no figures at that size. Kvrocks 2.14 has two synced replicas and zstd in its log.
Its run was on a quiet VM, and Neap's on disk was on a heavily loaded one.

| `overwrites` | Kvrocks: 1.4 GB on disk, 12 s | Neap: 1.4 GB on disk, 90 s | Neap: 4 GB in memory, slices of 200 MiB, 180 s |
| --- | --- | --- | --- |
| MB a second, with even keys | 16 | 35 | 56 |
| with skewed keys, for a third as long | 17 | 45 | 72 |
| the worst second over the median; even, skewed | 0.63, 0.94 | 0.16, 0.46 | 0.06, 0.77 |
| a copy writes, for each byte sent; even, skewed | 4.1, 0.95 | 1.5, 1.2 | |
| files over live data, at most | 1.5 | 3.7 | 3.7 |
| writes refused | 0 | 0 | 0 |

Kvrocks's run was too short to show its own peak. Those figures are of version 0.2, which let dead space grow. A flooded database is now [cut into many slices](../docs/engine.md#dead-space), and its writers
are [held to the speed of reclaiming](../docs/engine.md#slowing-writers). `make bench BENCH=ingest` measures that on one copy, without TLS. These runs took 40 s, on a heavily loaded VM:

| even keys | 1 GB in memory, cut already | 0.7 GB on disk, still to be cut |
| --- | --- | --- |
| MB a second | 75 | 47 |
| the worst second over the median | 0.52 | 0.15 |
| files over live data, at most | 1.7 | 3.7 |

A large slice is on disk twice while a flood first cuts it, and its writers may sink to 8 MB a second meanwhile. So for a database of a few slices
**allow four times its live data, and the log**.

| `fast-writer`, for 20 s | MB a second | errors | the slowest write |
| --- | --- | --- | --- |
| ten tenants, with a pipeline of 256 | 102 | 0 | 0.17 s |
| values of 16 MiB, on 16 connections | 48 | 0 | 7.8 s |
| a pool that takes 20 MB a second | 75 | 0 | 0.10 s |

On a machine with three times as many runnable threads as cores, 5 of the 16 MiB writes got `TRYAGAIN`.

## Many slices

Small slices stand in for terabytes. `scattered` writes at random to 3,186 slices at 0.76 of the speed with one (58 and 77 MB a second), with at most 1.4 files for each.

| `many-slices` | 329 slices | 3,142 | 27,760 |
| --- | --- | --- | --- |
| the hosts' CPU for a random write | 104 µs | 122 µs | 137 µs |
| write p99, at 20,000 a second | 17 ms | 14 ms | 72 ms |
| the hosts' CPU for a flush of one key, with its edit | 30 ms | 45 ms | 120 ms |
| its checkpoint | 25 KB | 208 KB | 1.7 MB |
| a failover, to the first read | 0.13 s | 0.13 s | 0.15 s |
| a restart of all hosts, to the first read | 0.35 s | 0.33 s | 0.54 s |

A checkpoint holds the whole manifest, so it grows with the slices. One is written for each round of the log.

| `many-files`, with `--memory 64MiB --cache 512MiB` | 8 files | 93,800 files |
| --- | --- | --- |
| the primary, once every key has been read | 680 MiB | 624 MiB |
| its peak, against a [stated bound](../docs/deploying.md) of 1,184 MiB | 684 MiB | 1,065 MiB |
| the smaller backup | 26 MiB | 130 MiB |

## Advised pools

The cases `metrics-steady-R` and `metrics-catch-up-R` run smaller fleets on the pools that `status` advises, and with `-short` on 0.8 of them. The catch-up follows a pause of one interval. These figures are from version 0.3, whose advice went by the load alone.

| retention | pool | lateness allowed | on the advised pool | on 0.8 of it |
| --- | --- | --- | --- | --- |
| 4 | steady | 11 s | 11.2 s, and 4.7 s once slices were cut to the new cap | 82 s |
| 1 | steady | 11 s | 9.3 s | 81 s |
| 0.15 | steady | 12.5 s | 1.9 s | 526 s, and writes stalled (version 0.2) |
| 4 | catch-up | 77 s | 70 s | 85 s |
| 1 | catch-up | 77 s | 56 s | 71 s |

`make bench BENCH=metrics-retention` keeps 240 MB for 0.15 of an interval, on workers with no cap. Each figure is the median and range of three runs, with both versions side by side:

| | version 0.1 | now |
| --- | --- | --- |
| the pool's input for each byte sent | 1.62 (1.52 to 1.70) | 0.17 (0.17 to 0.17) |
| the hosts' CPU for each GB sent | 43 s (40 to 58) | 39 s (38 to 51) |
| files over live data | 3.1 (2.6 to 3.2) | 1.0 (1.0 to 1.0) |
| read p99, mostly the busy machine's | 11.4 ms (11.3 to 13.7) | 9.9 ms (9.5 to 11.6) |

## On a given pool

The pool is twice the load unless a row says otherwise. Lateness and times are in intervals.

| | Neap | RocksDB's rule |
| --- | --- | --- |
| converged peak/average `*` | 1.01 | 1.01 |
| waste %, converged `*` | 0.0 | 0.1 |
| lateness, with no faults `*` | 0.006 | 0.016 |
| peak, switched on with ages spread `*` | 1.74 | 4.14 |
| intervals to converge, all new | 1 | 6 |
| the same, all due at once | 3 | never |
| peak, a third of the fleet cloned from six templates (28 GB slices) | 1.15 | 3.01 |
| waste %, each family has a burst every 1.5 N | 1.8 | 12.7 |
| the same, as they begin | 1.6 | 11.7 |
| the same, with a tenth of the workers lying | 2.6 |  |
| the same, with each restarting once an interval | 1.6 |  |
| the same, with all of them silent | 1.5 |  |
| waste %, five waves | 1.3 | 7.0 |
| waste %, two waves on tenants with three different intervals | 2.05 |  |
| peak from five to eight intervals after one wave (RocksDB's: in the eighth) | 1.15 | 1.06 |
| the same, with the pool doing the bursts' rewrites | 1.04 |  |
| waste %, over those eight | 1.8 | 2.3 |
| peak under daily bursts on 1.3% of the tenants | 1.11 | 1.11 |
| peak, all restart overdue `*` | 1.92 | 4.02 |
| lateness then `*` | 0.53 | 0.52 |
| the same on a pool of 4 times | 0.30 | 0.28 |
| on a pool of 10 times | 0.13 | 0.25 |
| on that pool, with hosts that take only twice their usual rate | 0.51 |  |
| peak, with a return that takes up to 0.35 N | 1.94 | 4.06 |
| peak, with a second power loss in the catch-up | 1.98 | 4.08 |
| peak, with twelve more | 1.91 | 5.07 |
| lateness after a power loss of 0.02 N | 0.03 | 0.24 |
| of 0.1 N | 0.13 | 0.23 |
| of 0.3 N | 0.35 | 0.34 |
| of 0.7 N | 0.55 | 0.43 |
| peak through those four | 1.95 | 6.21 |
| lateness beyond EDF, a tenth of the hosts overdue | 0.07 |  |
| 30% of them | 0.13 |  |
| the pool paused for 0.3 N | 0.03 | 0.32 |
| peak as it resumes, after that pause or one of 0.03, 0.5 or 1 N | 1.99 |  |
| the pool dead for 0.3 N | 0.01 | 0.03 |
| a quarter of the pool for an interval | 0.01 | 0.08 |
| the interval cut to 0.7 | 0.03 | 0.08 |
| peak then | 1.99 | 7.66 |
| retries as a dead pool returns: peak/average | 1.22 | 1.09 |

EDF is on a perfectly flat fleet. When part of the fleet is overdue it would make the other tenants late, which Neap does not:
the overdue part gets only what the pool has to spare.
