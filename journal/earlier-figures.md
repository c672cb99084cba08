# Figures of earlier builds

The manual had these until 0.4 [was timed](timing-0.4.md). "This version" means the build of their day.

## Method

    micromamba create -y -p /tmp/kvrocks -c conda-forge kvrocks=2.14.0
    micromamba create -y -p /tmp/rocksdb -c conda-forge rocksdb=11.8.1
    micromamba create -y -p /tmp/valkey -c conda-forge valkey-server=9.1.0
    NEAP_KVROCKS=/tmp/kvrocks NEAP_VALKEY=/tmp/valkey NEAP_ROCKSDB=/tmp/rocksdb make bench BENCH=cores-get

Without `BENCH` every case runs; `BENCH=--help` lists them. A peer that is not installed is left out.
Each run starts from nothing, on fresh data, with Neap and its peer one after the other. Neap runs as
real processes on loopback. Every answer is checked, and a wrong one fails the run. Latency at a fixed
rate is from when each request was due.

The figures are from a 32-vCPU AMD EPYC VM that ran nothing else, with one virtual disk under ext4.
**All three hosts, the workers, etcd and the clients share that machine and that disk.** The VM's own
host had other tenants, and p99 in particular varies with them. Each figure is the median of three
runs, with their range. A ratio is the median of the runs' own ratios.

The figures for `main-job`, `idle` and `write-amp` are those of version 0.1 (27fa33d), without TLS.

## Every command, a realistic mix, and cold data

    make bench BENCH='wide mixed cold'      # needs 32 cores; `cold` also needs root, and fio for the device
    python3 -m tools.bench --build OLD/build --tools build wide      # another version's neap

A run of `wide` or of `mixed` takes 3 to 5 minutes, and so does one of `cold-1kb`. Nothing uses TLS. Version 0.3 is c50e703, which answers reads by its lease. This version
has the backups confirm them, and was timed at 0955c55 for `wide`, c3915d1 for `mixed` (just before its last rebase), and 3eb4e98 for `cold`. [The journal](wide-mixed-cold.md) has the methods, and each kind's rate and CPU.

### `wide`

Neap, Valkey 9.1 and Kvrocks 2.14 each have three leaders and three synced copies, on 8 shared cores. There are 12 skewed tenants, 256 connections and 100 B values, all in memory.
These runs gave each kind 0.4 s (`--window 34`), where the default is 1 s. **Kvrocks's writes spent their time in `WAIT`, so writes are in effect compared with Valkey alone.**

The two versions took turns, and each pair of runs shares one run of the peers. **The VM's host was busy during the first run of 0.3 and the peers,** which flatters this version:
the top of its range for each mean is from that pair. Valkey's `SET`s varied from 14,300 to 26,500 a second, and the lowest ratio for `SET` is from the quietest pair.

| | version 0.3, over the best peer | this version, over the best peer | this version, over 0.3 |
| --- | --- | --- | --- |
| geometric mean of all 61 kinds | 1.54 (1.43 to 1.59) | 1.52 (1.37 to 2.05) | 1.06 (0.89 to 1.29) |
| geometric mean of reads | 1.16 (1.07 to 1.27) | 0.76 (0.73 to 1.03) | 0.71 (0.63 to 0.81) |
| geometric mean of writes | 1.84 (1.73 to 1.85) | 2.39 (2.07 to 3.21) | 1.38 (1.12 to 1.74) |
| GET | 1.32 (1.00 to 1.65) | 0.64 (0.55 to 0.90) | 0.54 (0.48 to 0.55) |
| GET, pipeline 16 | 2.03 (1.33 to 2.51) | 1.21 (0.83 to 1.50) | 0.60 (0.60 to 0.62) |
| GET 4 KB | 0.93 (0.89 to 1.04) | 0.33 (0.32 to 0.35) | 0.34 (0.32 to 0.39) |
| GET 100 KB | 0.28 (0.25 to 0.29) | 0.31 (0.25 to 0.33) | 1.15 (0.87 to 1.21) |
| SCAN of 10, pipeline 16, now the worst | 0.23 (0.22 to 0.27) | 0.27 (0.23 to 0.40) | 1.24 (1.00 to 1.49) |
| SET | 4.08 (3.32 to 5.55) | 5.16 (3.18 to 5.66) | 1.02 (0.96 to 1.27) |
| SET, 2,000 connections | 2.24 (1.89 to 4.02) | 2.95 (2.36 to 3.62) | 1.25 (0.73 to 1.62) |
| SET, pipeline 16 | 3.53 (2.93 to 4.37) | 3.09 (3.03 to 5.26) | 1.05 (0.86 to 1.20) |
| ZADD, pipeline 16 | 0.79 (0.53 to 0.82) | 1.13 (0.99 to 1.67) | 2.10 (1.21 to 2.12) |
| XADD, pipeline 16 | 0.99 (0.68 to 1.09) | 1.13 (1.07 to 1.51) | 1.52 (1.04 to 1.57) |
| LPUSH, pipeline 16 | 1.64 (0.89 to 1.69) | 1.34 (1.22 to 2.09) | 1.28 (0.79 to 1.37) |
| MULTI of 2, pipeline 16 | 0.68 (0.65 to 0.72) | 2.90 (2.31 to 3.24) | 4.46 (3.38 to 4.51) |
| XADD/XREADGROUP, pipeline 16 | 0.57 (0.53 to 0.59) | 1.50 (1.43 to 1.66) | 2.81 (2.43 to 2.93) |
| APPEND to 100 KB, pipeline 16 | 0.04 (0.03 to 0.05) | 1.29 (1.06 to 1.45) | 34 (20 to 45) |

Most reads are slower than in 0.3. So are seven kinds of write, by their medians, though each was faster in the first pair. `SET` of 4 KB and of 100 KB have 0.77 and 0.82 of 0.3's rate, or 0.99 and 0.84
with a pipeline. Pipelined `EXPIRE`, `SET`/`DEL` and `EVAL` each have 0.83, and in one run the first two fell to 0.53 and 0.41.

| | version 0.3 | this version |
| --- | --- | --- |
| forwarded GET, over a direct one | 0.24 (0.13 to 0.25) | 0.61 (0.57 to 0.64) |
| forwarded SET, over a direct one | 0.84 (0.77 to 0.85) | 0.86 (0.83 to 0.98) |
| the same, pipeline 16 | 1.00 (0.91 to 1.07) | 0.88 (0.54 to 0.91) |
| a lone SET, p50 (us) | 689 (548 to 922) | 717 (640 to 836) |
| a lone ZADD, p50 (us) | 743 (631 to 902) | 727 (664 to 801) |
| a lone XADD, p50 (us) | 757 (602 to 904) | 754 (658 to 788) |
| bytes logged for a lone SET | 129 | 129 |
| for a lone ZADD | 2,197 (2,112 to 2,259) | 433 (431 to 435) |
| for a lone XADD | 1,293 (1,259 to 1,331) | 335 (334 to 335) |

### `mixed`

The highest rate at which under 1% of requests fail or take 10 ms, for a whole interval, with no purge late. Three hosts on 22 cores have 60 skewed tenants, which
are rewritten every 20 s, and 1,000 connections. The data fits in memory. The search moves in steps of 10 to 20%.

Each cell has two runs, in which the versions took turns. **In a third pair the machine was disturbed, and neither version sustained over 1,100.**
Stalls also cut short the search of 0.3 for the reading mix. In three quieter runs it sustained 39,900 to 42,500, and 11,800 to 13,100 of the writing mix.

| | requests a second | p50 (ms) | p99 (ms) | all nodes' CPU for each (us) |
| --- | --- | --- | --- | --- |
| mostly reads, version 0.3 | 17,700; 22,700 | 0.46; 0.34 | 7.3; 3.0 | 186; 156 |
| this version | 119,600; 99,600 | 1.0; 1.2 | 6.7; 7.3 | 116; 137 |
| mostly writes, version 0.3 | 9,700; 14,000 | 1.5; 2.1 | 6.0; 9.0 | 335; 272 |
| this version | 23,600; 18,900 | 2.4; 2.3 | 9.6; 9.5 | 259; 284 |

### `cold`

One host has 8 cores and a memory cgroup of 160 MiB. Its files are 34 times that, and Kvrocks's 30. Values and members are 1 KB, and keys are even. The kernel's readahead is 8 MiB.
**These are from the slower of two timings, and one of Kvrocks.** The databases have one replica, so etcd confirms their reads, which [cuts the rate of `GET`s to a third](cold-reads.md#each-change-by-itself). `cold-100b` has not been timed. fio does 169,000 random reads of 4 KiB a second.

| `cold-1kb` | Neap, a second | Kvrocks | ratio | KB read for each | Kvrocks | CPU for each (us) | Kvrocks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `GET` | 25,700 | 63,900 | 0.40 | 4.3 | 12.0 | 67 | 105 |
| an absent key | 39,700 | 223,000 | 0.18 | 0.12 | 0.11 | 40 | 36 |
| `HGETALL` of 200 | 2,670 | 5,010 | 0.53 | 117 | 152 | 388 | 1,050 |
| `ZRANGE` of 200 | 865 | 4,740 | 0.18 | 260 | 170 | 1,160 | 1,060 |
| `XRANGE` of 200 | 1,740 | 4,750 | 0.37 | 123 | 168 | 574 | 1,110 |

A lone `MGET` of 100 takes 2.2 ms, and Kvrocks's 10.6.

## Rewrites

    NEAP_ROCKSDB=/tmp/rocksdb make bench BENCH='rewrite-100b rewrite-1kb'

Neap against RocksDB 11.8.1's local `CompactFiles` on the same data, with LZ4, 16 KiB blocks and XXH3. Slices are full size, a tenth of
the keys changed at random, and every link has TLS. Unless a row says otherwise, inputs are not cached and the hosts have no tenants' requests to pace for.
A run's ratio is Neap's median round over RocksDB's cheapest. Nine cases ran side by side, on a VM that was short of CPU.

| `rewrite-` | runs | the worker's bytes per CPU-second, over RocksDB's | all nodes' CPU, over three RocksDBs' | bytes sent for each one stored | file size, over RocksDB's |
| --- | --- | --- | --- | --- | --- |
| `100b` | 3 | 4.64 (4.63 to 5.14) | 0.21 (0.18 to 0.21) | 0.32 | 1.09 |
| `1kb` | 3 | 4.55 (3.98 to 4.68) | 0.47 (0.42 to 0.47) | 0.09 | 1.02 |
| `100b-json` | 3 | 5.01 (4.81 to 5.17) | 0.15 (0.15 to 0.16) | 0.62 | 0.79 |
| `1kb-json` | 3 | 9.19 (8.71 to 9.25) | 0.19 (0.19 to 0.20) | 0.15 | 0.76 |
| `100b-busy`: paced for tenants | 1 | 4.09 | 0.46 | 0.32 | 1.09 |
| `1kb-busy` | 1 | 4.10 | 1.17 | 0.09 | 1.02 |
| `1kb-warm`: in the page cache | 3 | 4.53 (4.38 to 4.73) | 0.50 (0.45 to 0.51) | 0.09 | 1.02 |
| `16kb` | 3 | 3.49 (3.42 to 3.95) | 0.72 (0.67 to 0.74) | 0.05 | 1.01 |
| `small`: 100 KB | 3 | 2.07 (2.06 to 2.47) | 1.24 (1.09 to 1.31) | 1.25 | 1.08 |
| `8b`, on a quiet VM | 3 | 2.58 (2.27 to 3.58) | 0.24 | 4.13 | 0.82 |
| `zstd`, likewise | 3 | 1.38 (0.88 to 1.57) | 0.33 | 4.11 | 0.97 |

The rate counts every byte of the inputs, though [the worker never sees most values](../docs/pool.md#what-a-rewrite-costs): the hosts copy
them, which "all nodes" includes. **Hosts that have tenants spend two to three times the CPU,** because they read and write in small pieces.
A full-size job takes one worker 1.8 CPU-seconds with 100 B values, and 0.5 with 1 KB.

Neither side is charged for the flush before the rewrite. Packing that takes Neap's primary 0.2 CPU-seconds with plain 1 KB values, and 0.4 with JSON.
Files of 8 B values, and those under zstd, stay packed, so all of their bytes travel. [The journal](loose-blocks.md) has the layouts that were tried.

## Latency beside background work

    make bench BENCH=full-size                        # hours; or one case: BENCH='beside-purge --runs 3 --window 40'

Default settings, with TLS on every link. 24 skewed neighbours send 5,000 SETs and 5,000 GETs a second, and one more tenant 1,000
requests. That tenant has a slice of 650 MB, a tenth of it newly changed. A pair is two windows of 85 s, one with the work in it and one
without, in alternating order. One rewrite in a window is the average of a host with 5 TB. Percentiles are of the whole window.

Each figure is a ratio to the window without: the median of the pairs, and in brackets the worst. These ran on shared VMs of 8 cores, one
for each pair, with all hosts on one disk. There a write's p99 is 1.1 to 3.5 ms with no work at all, and drifts by a third between windows, so
three pairs say little.

| `beside-` | pairs | write p99 | p99.9 | read p99 | p99.9 | the quiet half's write p99 | its own write p99 | its own read p99 | the work took |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `periodic` | 9 | 1.04 (1.32) | 0.96 (1.27) | 1.02 (1.30) | 0.98 (1.43) | 1.04 (1.32) | 1.04 (1.38) | 1.03 (1.37) |  |
| `purge` | 9 | 1.15 (1.53) | 1.38 (2.26) | 1.10 (1.56) | 1.25 (1.71) | 1.18 (1.50) | 1.17 (1.51) | 1.21 (1.56) | 68 s |
| `purge`, a machine for each host | 9 | 1.05 (1.15) | 1.08 (1.30) | 1.04 (1.17) | 1.05 (1.30) | 1.05 (1.15) | 1.05 (1.17) | 1.03 (1.20) | 70 s |
| `twice` the rate | 3 | 1.14 (1.24) | 1.27 (1.40) | 1.15 (1.24) | 1.22 (1.38) | 1.13 (1.22) | 1.16 (1.25) | 1.17 (1.21) | 89 s |
| `move` | 3 | 1.12 (1.30) | 1.80 (1.91) | 1.07 (1.26) | 1.35 (1.48) | 1.12 (1.28) |  |  | 24 s |
| `repair` | 3 | 1.07 (1.30) | 1.21 (1.27) | 1.11 (1.41) | 1.12 (1.38) | 1.07 (1.30) | 1.06 (1.37) | 1.11 (1.52) | 22 s |
| `clone` | 3 | 1.14 (1.26) | 1.41 (1.77) | 1.12 (1.23) | 1.16 (1.45) | 1.15 (1.27) | 1.15 (1.28) | 1.13 (1.24) | 68 s |
| `backup` | 3 | 1.15 (1.24) | 1.29 (1.36) | 1.18 (1.24) | 1.19 (1.27) | 1.14 (1.23) | 1.24 (1.27) | 1.20 (1.30) | 15 s |
| `drop` | 3 | 1.24 (1.27) | 1.41 (2.01) | 1.24 (1.29) | 1.43 (1.84) | 1.23 (1.27) |  |  | 11 s |
| `scrub` | 3 | 1.01 (1.36) | 1.01 (1.56) | 1.01 (1.37) | 0.99 (1.57) | 1.00 (1.35) | 1.02 (1.32) | 1.06 (1.30) | 9 s |
| `control`: the disk alone | 3 | 1.05 (1.09) | 0.88 (1.19) | 1.01 (1.06) | 1.00 (1.17) | 1.05 (1.09) | 1.04 (1.08) | 1.04 (1.05) | 81 s |
| 27fa33d: `periodic` | 3 | 2.64 (3.53) | 31.87 (39.09) | 1.92 (3.02) | 57.88 (64.33) | 2.86 (3.57) | 3.07 (4.27) | 4.02 (4.20) |  |
| 27fa33d: `purge` | 3 | 6.42 (18.75) | 24.88 (32.22) | 8.08 (31.64) | 51.68 (58.07) | 6.07 (18.86) | 6.43 (17.83) | 8.42 (32.80) | 12 s |

**That table predates three changes:** the [pace that is set by feedback](../docs/errands.md#how-fast-it-goes), under which copies are several times as fast and are felt more; a job's larger steps; and a host's use of [several cores](../docs/cores.md). The later runs are few, still at the fixed pace, on VMs of 32 cores:

| `beside-` | pairs | write p99 with none | write p99 | p99.9 | read p99 | the work took |
| --- | --- | --- | --- | --- | --- | --- |
| `purge`, with larger steps, on a quiet VM | 1 | 2.1 ms | 1.06 | 1.49 | 1.03 | 62 s |
| `periodic`, with both changes, on a quiet VM | 1 | 1.7 ms | 0.94 | 0.30 | 0.92 | |
| `purge`, likewise | 1 | 1.5 ms | 1.04 | 6.31 | 1.01 | 67 s |
| `purge`, with both changes; three clusters on one disk, on a VM that was starved of CPU | 3 | 44 ms | 1.32 (1.36) | 1.39 (1.61) | 1.34 (1.42) | 86 s |
| `periodic`, likewise; a third run's rewrite outlasted its window | 2 | 39 ms | 1.54 (1.57) | 0.76 (0.76) | 1.63 (1.67) | |

The control only writes and frees as many bytes, beside Neap. Between separate machines, of 4 cores, the network alone put p99 at 6 to 10 ms,
which hides small effects. `twice` runs a few seconds past its window. `--build` measures another version, and `--cluster` a cluster that is running.

On idle hosts (`idle-purge`) that purge takes 3.5 CPU-seconds (3.3 to 4.8), against 8.7 (8.3 to 9.2) at 27fa33d. On a machine
that was busy with other work it lasted 13 s (12 to 15), against 22 (19 to 27). [Background work](../docs/errands.md) explains the pacing.

### With small slices

200 skewed tenants with 512 MiB, all of it rewritten every 20 s, at 10,000 requests a second, half of them writes. A rewrite's deadline
then leaves it 0.2 s, so it is hardly paced. `catch-up` is the 10 s after every host and worker was killed and restarted with every slice
overdue. These are on the same VMs, whose stalls decide `steady`'s ratio.

| write p99, over that with rewrites paused | five runs | 27fa33d, four runs |
| --- | --- | --- |
| `steady` | 0.70 (0.55 to 2.57) | 0.96 (0.46 to 1.07) |
| `catch-up` | 1.57 (0.92 to 1.71) | 2.6 (1.39 to 4.42) |

`main-job` is the same fleet flat out, over 700 connections: 64,600 operations a second (63,900 to
72,000) with rewrites running, and 71,600 (70,600 to 77,200) with them paused. Its workers rewrite 215 MB
(209 to 216) a CPU-second, with their merges charged too. [The journal](baseline.md) has every run.

## Requests on eight cores

    make bench BENCH=cores        # needs 32 cores; the cases `get` and `set` are smaller, and run anywhere

Each server has 8 cores, and the clients have the rest. There are 256 connections and 64 skewed tenants, with 256 MiB of 200 B values and keys drawn by
Zipf's law. Nothing uses TLS, and each rate is over 2 s. In one of the three runs the VM's own host took much of its processor time, and that run is
the low end of nearly every range. [Cores](../docs/cores.md) explains how a host spreads its work.

### GET from files

These figures are for reads by lease, as with `reads_by_lease`. By default the backups confirm each read, and rates are a little over half of these.
[The journal](confirmed-reads.md#what-it-costs) compares the two.

One host leads every database, and its two backups share its cores. Kvrocks 2.14 has 8 workers, no replica, LZ4, and an `hcc` cache as large as Neap's.
Valkey 9.1 serves from memory, with the better of 4 and 8 I/O threads.

| `cores-get`, `cores-cold` | Neap | over itself on one core | Kvrocks | ratio | Valkey | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| a second | 348,000 (283,000 to 351,000) | 6.96 (6.89 to 8.75) | 244,000 | 1.43 (1.43 to 2.54) | 434,000 | 0.81 (0.75 to 1.92) |
| pipeline 16 | 2,740,000 (1,940,000 to 2,830,000) | 7.43 (6.32 to 7.48) | 888,000 | 3.12 (3.08 to 3.47) | 1,100,000 | 2.48 (2.37 to 2.64) |
| a CPU-second | 46,700 (45,300 to 47,300) | 0.93 (0.92 to 1.37) | 30,600 | 1.55 (1.51 to 2.36) | 53,000 | 0.88 (0.84 to 1.16) |
| pipeline 16 | 374,000 (329,000 to 383,000) | 1.01 (1.00 to 1.05) | 111,000 | 3.38 (3.37 to 4.17) | 232,000 | 1.62 (1.37 to 1.80) |
| a second, with a cache of a tenth | 252,000 (229,000 to 253,000) | | 211,000 | 1.20 (1.19 to 1.66) | | |
| pipeline 16 | 777,000 (671,000 to 849,000) | | 586,000 | 1.41 (1.32 to 1.90) | | |

Without a pipeline, seven tenths of Neap's time is the kernel's. [The journal](cores.md) has the profiles.

### SET on three copies

Each of the three copies has 8 cores of its own, but they share one disk and talk over loopback. Neap's three hosts each lead a third of the databases. Kvrocks has
`rocksdb.write_options.sync yes`, `replication-group-sync yes`, 128 workers, and one `WAIT 2` for each batch. Valkey has `appendfsync always`, 4 I/O
threads and `WAITAOF 1 2`. A wait that hangs is cut off at 200 ms and counted as a success.

| `cores-set` | Neap | over itself on one core | Kvrocks | ratio | Valkey | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| a second | 59,600 (23,600 to 67,700) | 1.07 (1.00 to 1.22) | 30,000 | 1.77 (0.85 to 2.25) | 38,900 | 1.46 (0.66 to 1.74) |
| pipeline 16 | 639,000 (519,000 to 696,000) | 1.37 (1.11 to 1.51) | 41,400 | 12.6 (12.4 to 16.8) | 90,000 | 6.13 (5.77 to 7.79) |

Every write passes through its primary's loop, so more cores add little.

| the same machines | a second | pipeline 16 |
| --- | --- | --- |
| one host leads every database | 50,600 (26,400 to 54,100) | 414,000 (335,000 to 474,000) |
| four hosts on each machine | 83,400 (51,200 to 103,000) | 870,000 (146,000 to 892,000) |

### One hot database

Operations a second, with `cores = 1` beside them. Reads wait while the loop works, so writes among them cost more than their share.

| `cores-hot` | no pipeline | on one thread | pipeline 16 | on one thread |
| --- | --- | --- | --- | --- |
| GETs | 406,000 (257,000 to 429,000) | 47,900 | 3,040,000 (1,800,000 to 3,170,000) | 296,000 |
| 5% SETs | 193,000 (118,000 to 207,000) | 37,600 | 758,000 (421,000 to 862,000) | 280,000 |
| 50% SETs | 105,000 (57,500 to 105,000) | 38,200 | 366,000 (311,000 to 420,000) | 314,000 |
| SETs | 64,100 (41,900 to 65,900) | 35,800 | 457,000 (374,000 to 459,000) | 319,000 |

### A quiet host

It has 2,000 requests a second, half of them writes, which is too few to open a desk.

The versions took turns. **The VM's host grew busy during the runs,** so compare by the ratios. Version 0.3 reads by lease, and 5731603 has followers confirm reads.

| `cores-quiet` | version 0.3 | 5731603 | ratio |
| --- | --- | --- | --- |
| write p99 | 7.2 ms (2.2 to 65) | 1.6 ms (1.4 to 4.1) | 0.57 (0.02 to 0.73) |
| read p99 | 0.69 ms (0.66 to 2.7) | 0.75 ms (0.71 to 2.2) | 1.08 (0.78 to 1.09) |
| CPU, in ms a second | 408 (304 to 479) | 438 (411 to 567) | **1.19 (1.07 to 1.35)** |
| the same, once the requests stop | 21 (14 to 28) | 15 (15 to 23) | 0.83 (0.73 to 1.08) |
| memory | 14.5 MiB (14.5 to 14.8) | 16.5 MiB (16.5 to 16.7) | 1.14 (1.12 to 1.15) |

## Partitions

    make bench BENCH='partitions-scaling partitions-split'      # needs 32 cores

These are of 5731603, without TLS. Each host has one core, and all share one disk. A cluster client sends `SET`s of 200 B, in pipelines of 16.
**The VM's host was busy in the third run,** which has the lowest rates.

| `partitions-scaling` | a second | over one primary; the target is 6.4 | all hosts' CPU for each (us) |
| --- | --- | --- | --- |
| 1 primary, 3 hosts | 215,000 (106,000 to 225,000) | | 8.2 (7.5 to 15.1) |
| 8 primaries, 24 hosts | 712,000 (350,000 to 722,000) | **3.3 (3.2 to 3.3)** | 12.5 (12.4 to 22.0) |
| 8 primaries, 8 hosts | 659,000 (458,000 to 730,000) | **3.4 (2.9 to 4.3)** | 9.3 (8.6 to 13.2) |

A database splits in four under 5,000 requests a second. The target for its slowest write is 300 ms.

| `partitions-split` | slowest write meanwhile (ms) | before (ms) | `db set` takes (s) |
| --- | --- | --- | --- |
| 16 MiB | 46 (43 to 71) | 8 (8 to 18) | 0.56 (0.50 to 0.93) |
| 512 MiB | 116 (82 to 147) | 26 (21 to 26) | 0.60 (0.56 to 0.80) |

[The journal](routing.md#what-it-costs-and-gains) has what 200 partitions cost, from a busy machine.

## Repairs and moves

    make bench BENCH='pace-repair pace-move'

A replica is copied beside 24 active tenants, with TLS. Each cell has **two runs** of 94da6c3. Both cases miss their targets.

| | MB a second | over a plain copy | target | neighbours' write p99, over calm | target | their read p99, over calm |
| --- | --- | --- | --- | --- | --- | --- |
| repair | 137; 128 | 0.37; 0.13 | 0.5 | 2.9; 2.9 | 2 | 3.5; 3.5 |
| move | 56; 69 | 0.13; 0.11 | 0.3 | 1.38; 1.44 | 1.25 | 1.37; 1.39 |

## Ingest

    make bench BENCH='ingest-1kb --window 51'

One tenant loads 1.2 GB of 1 KB values into one synced copy, without TLS, and overwrites them for 36 s. That is 0.6 of the default size.
Each cell has **two runs** of 94da6c3, without Kvrocks.

| `ingest-1kb` | MB a second | the worst second, over the median | CPU-seconds for each GB |
| --- | --- | --- | --- |
| in order | 194; 146 | 0.80; 0.60 | 8.3; 10.6 |
| 256 series | 128; 172 | 0.51; 0.87 | 12.0; 9.1 |
| overwrites | 102; 100 | **0.08; 0.14,** where the target is 0.7 | 17.6; 17.6 |

Under overwrites, files peak at **3.8 and 3.7** times the live data, where the target is 2. In the second half they stay under 1.8. [Large tenants](../docs/large-tenants.md) explains the peak.

## A quiet tenant beside a flood

The quiet tenant sends 1,000 requests a second, half of them writes, and the other has the same primary. Alone, its p99 is 1.5 ms for
writes and 0.8 ms for reads. Each flood is timed for 3 s, without TLS. The target is 1.5 times, with no turn of the loop over 2 ms.

| `neighbours` | write p99, over alone | read p99, over alone | longest turn, at most | the flood does, a second |
| --- | --- | --- | --- | --- |
| `KEYS` of 200,000 | 1.19 (1.13 to 1.57) | 1.23 (1.16 to 1.53) | 2.5 ms | 30 |
| `GET`s of 15 MB | 1.7 (1.4 to 2.1) | 2.2 (1.9 to 2.6) | 2.5 ms | 89 |
| small `SET`s | 2.0 (1.5 to 2.1) | 1.9 (1.8 to 2.2) | 10 ms | 179,000 |
| long `RANGE`s | 3.2 (2.9 to 4.9) | 3.9 (3.1 to 4.8) | 5 ms | 8 |
| `DELRANGE`s | 4.1 (2.6 to 4.6) | 4.7 (3.1 to 6.0) | 10 ms | 125,000 |
| `APPEND`s to 15 MB | 4.7 (4.7 to 8.3) | 5.8 (5.4 to 9.2) | 10 ms | 7 |
| `SET`s of 16 MiB | 7.1 (5.1 to 8.9) | 11 (7.3 to 11) | 25 ms | 5 |

## One database, against version 0.1

Default settings, without TLS, in alternated runs. `set` had 20 cores and `get` the other 12, at the same time.

| | version 0.1 | this version |
| --- | --- | --- |
| `SET`s a second | 41,600 (33,800 to 42,300) | 31,400 (30,500 to 32,200) |
| the same, pipeline 16 | 299,000 (296,000 to 353,000) | 268,000 (266,000 to 278,000) |
| cached `GET`s a CPU-second | 63,300 (58,900 to 69,700) | 45,900 (44,800 to 49,700) |
| the same, pipeline 16 | 387,000 (377,000 to 462,000) | 291,000 (284,000 to 340,000) |

## Idle replicas, and restarting

Each of three hosts holds 1,000 replicas of three families, with small files.

| `idle` | Neap | target |
| --- | --- | --- |
| memory for a replica | 15.8 KiB (15.4 to 15.9) | 64 KiB |
| open files | 3 for the host, as with no replicas | none for a replica |
| a host's CPU | 3.3 ms a second (3.1 to 3.6); 0.8 with no replicas | no periodic work for a replica |
| from start after `kill -9` until every family has answered a read | 0.43 s (0.37 to 0.52) | |
| the same clients' round, with nothing restarted | 0.21 s (0.21 to 0.26) | |
| RocksDB reopening 1,000 such databases, on 16 threads | 2.2 s (2.2 to 2.7) | |
| times faster | 5.2 (5.08 to 5.99; four runs) | 6 |

An idle replica sends nothing and holds no file open. Its files are still rewritten once
an interval, and the host's CPU does grow with its replicas, by about 2.5 us a second each.

All three hosts are killed and started together, so Neap's time includes 1,000 elections through etcd
and 3,000 new connections that find their primaries by Sentinel, which are half of it. RocksDB's is one process opening its files, with `avoid_flush_during_recovery`.

## The shared log

Twenty tenants on three hosts, over TLS. `small-drop` drops a database of one key while each of them has 45 MB unflushed.
`large-log` overwrites 500 MB twelve times, in values of 1 KB, then lets the log fill to its limit, kills the hosts and starts them with nothing cached.
Its figures are from one run, on a heavily loaded machine.

| case | measure | Neap |
| --- | --- | --- |
| `small-drop` | the drop takes | 0.08 s (0.07 to 0.09) |
| | the three hosts write | 30 MB (22 to 33) |
| | the neighbours' slowest write | 6.1 ms (5.9 to 9.6); 3.9 without the drop |
| `large-log` | a host writes, for each byte sent | 1.09; values that do not compress gain nothing from the log's LZ4 |
| | every database serves again, from a log of 2.2 GB | 7.5 s |

## The archive

`archive` uses a SeaweedFS on the same four cores. It restores one database of 819 MiB. Then eight tenants write 5,000 SETs a second for an interval of 32 s, with the archive off and on in turn, three times.
The figures are from one run, on a machine that was so loaded that write p99 was 40 ms with the archive off.

| measure | Neap | target |
| --- | --- | --- |
| writes that would be lost with the site, over `--every` | 0.83 | 1 |
| write p99, on over off | 0.94 (0.83 to 1.20), which that load leaves unproven | 1.1 |
| a restore to three copies, over a plain parallel download | 0.03: 22 MB/s, which is about a clone's pace | 0.5 |
| bytes uploaded, over the log and the files | 0.97 | 1.1 |
| requests for an idle database | 0 | 0 |

## Write amplification

Bytes written by flushes, folds, merges and splits for each byte sent, under sustained overwrites,
against levelled RocksDB with the same memtable. The target is 0.5. Nothing is timed, and no run's ratio
differs from the median by more than 3%. The price is space, and more runs for a lookup to ask. The table leaves out
[reclaiming dead space](../docs/engine.md#dead-space), which writes more, and stores less, once 40% of a slice is dead.

| `write-amp`: data, in memtables; skew | written | x RocksDB | space, x RocksDB | runs, x RocksDB |
| --- | --- | --- | --- | --- |
| 55; 0.99 | 1.16 | 0.33 | 1.19 | 1.9 |
| 55; 0.99, hot keys adjacent | 1.05 | 0.33 | 1.14 | 2.0 |
| 55; 0.8 | 2.00 | 0.36 | 1.23 | 1.8 |
| 55; uniform | 2.79 | 0.37 | 1.46 | 1.7 |
| 220; 0.99 | 1.66 | 0.34 | 1.12 | 2.0 |
| 880; 0.99 | 2.33 | 0.34 | 1.18 | 1.7 |

[Large tenants](../docs/large-tenants.md) has sustained overwrites on real processes, and an hour of churn. [Scaling](../docs/scaling.md) times every other feature at two sizes, and failovers and moves.
