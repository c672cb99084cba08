# Figures that were not taken again for 0.6

The manual had these until [0.6 was timed](timing-0.6.md). Unless they say otherwise, all were measured in one run each, on a 32-vCPU AMD EPYC VM.

The sections up to the archive are of a development build, which was not optimized, lacked the fixes of 0.5 and 0.6, and [joined small batches](rounds.md) of several connections.
That made `SET`s up to half as fast again with a few tenants. [Timing the growth work](timing-0.4.md) names the commit of each case.
Kvrocks's writes stalled in `wide` because of [a mistake in the benchmark](timing-0.6.md#kvrockss-writes-had-stalled-by-our-mistake).

## Every command, a realistic mix, and cold data

### `wide`

Neap, Valkey 9.1 and Kvrocks 2.14 each have three leaders and three synced copies, on 8 shared cores. There are 12 skewed tenants, 256 connections and 100 B values.
Each kind ran for 0.4 s (`--window 34`). Neap's followers confirm each read, and the peers' don't.
**Kvrocks's writes stalled, at 860 `SET`s a second, so writes are in effect compared with Valkey alone.**

| over the better peer | no pipeline | pipeline 16 |
| --- | --- | --- |
| geometric mean of all kinds | 1.79 | 1.54 |
| `GET` | 0.72, or 197,000 a second | 0.92, or 1,950,000 |
| `GET` of 4 KB; of 100 KB | 0.49; 0.34 | 0.58; 0.41 |
| `HGETALL` | 1.01 | 1.98 |
| `SCAN` of 10, the worst | 0.47 | 0.32 |
| `SET` | 4.78, or 90,900 a second | 3.58, or 783,000 |
| `SET`, on 2,000 connections | 2.57 | |
| `ZADD` | 1.75 | 0.92 |
| `XADD` | 2.75 | 1.20 |
| `XADD` with `XREADGROUP` | 3.43 | 1.19 |
| `LPUSH` | 3.07 | 1.74 |
| `MULTI` of 2 | 2.57 | 2.46 |

The mean is 0.86 for reads, 2.55 for writes, and 1.66 in all. Through a host that forwards, `GET` keeps 0.74 of its rate, and `SET` 0.99; with a pipeline, 0.55 and 0.79.
A lone `SET` takes 0.58 ms and logs 129 bytes. A `ZADD` logs 431, and an `XADD` 337.

### `mixed`

The highest rate at which under 1% of requests fail or take 10 ms, for a whole interval, with no purge late. Three hosts on 22 cores have 60 skewed tenants, which
are rewritten every 20 s, and 1,000 connections. The search moves in steps of 10 to 35%.

| | requests a second | p50 (ms) | p99 (ms) | all nodes' CPU for each (us) |
| --- | --- | --- | --- | --- |
| mostly reads | 110,700 | 1.2 | 7.8 | 124 |
| mostly writes | 21,000 | 2.4 | 9.4 | 277 |

### `cold`

One host has 8 cores and a memory cgroup of 160 MiB. **The files are 30 to 42 times that,** and every key is as likely as any other. These runs had one replica, whose reads etcd confirmed,
which [cut the rate of `GET`s to a third](cold-reads.md#each-change-by-itself). The case now has a second host instead, and has not been timed so. fio did 122,000 and 131,000 random reads a second.

| | 1 KB values | over Kvrocks | 100 B values | over Kvrocks |
| --- | --- | --- | --- | --- |
| `GET`s a second | 30,900 | 0.51 | 26,500 | 0.72 |
| the same, of absent keys | 49,800 | 0.21 | 24,400 | 0.16 |
| `HGETALL`s of 200 | 2,650 | 0.57 | 3,740 | 0.26 |
| `ZRANGE`s of 200 | 1,440 | 0.32 | 4,630 | 0.32 |
| `XRANGE`s of 200 | 1,740 | 0.42 | 3,850 | 0.35 |
| KB read for a `GET` | 4.3 | 0.35 | 4.6 | 0.26 |
| a lone `MGET` of 100 takes (ms) | 2.3 | 0.20 | 2.0 | 0.09 |

`full-host` puts 30 GB in a host with 1 GiB of memory. It has no figures: the host [died while it was being filled](timing-0.4.md#what-failed).

## Ingest

In `ingest-1kb --window 51`, one tenant loads 1.2 GB of 1 KB values into one copy, and overwrites them for 36 s. A database now has two copies at least, which has not been timed. Neap syncs each write, and Kvrocks doesn't.

| | MB a second | over Kvrocks | the worst second, over the median | Kvrocks's |
| --- | --- | --- | --- | --- |
| in order | 158 | 3.19 | 0.60 | 0.89 |
| 256 series | 129 | 1.85 | 0.72 | 0.81 |
| overwrites | 119 | 0.88 | 0.33 | 0.90 |

Under overwrites, files peak at 3.5 times the live data, and at 1.7 in the second half. Kvrocks's peak at 2.5.

## Rewrites

Neap against RocksDB 11.8.1's local `CompactFiles` on the same data, with LZ4. A slice has about 700 MB, which is not cached, and a tenth of its keys have changed. Links have TLS,
and the hosts go at the pace that spares their tenants, so a job takes a minute. A ratio is Neap's median of three jobs over RocksDB's cheapest. The two cases ran side by side.

| `rewrite-` | the worker's bytes per CPU-second, over RocksDB's | all nodes' CPU, over three RocksDBs' | bytes sent for each one stored | file size, over RocksDB's |
| --- | --- | --- | --- | --- |
| `100b-busy` | 2.58 | 0.63 | 0.33 | 1.09 |
| `1kb-busy` | 4.81 | 0.85 | 0.08 | 1.02 |

A job takes the worker 1.9 CPU-seconds with 100 B values, and 0.6 with 1 KB. All nodes together spend 9.5 and 7.1:
[the worker never sees most values](../docs/pool.md#what-a-rewrite-costs), because the hosts copy them.

## Latency beside background work

24 skewed neighbours send 5,000 `SET`s and 5,000 `GET`s a second, with TLS on every link. With no work, their write p99 is 1.6 to 2.0 ms.
`beside-twice` purges 1.4 GB in 87 s, which is the steady rate of a host with 10 TB. The other cases copy one database of about 700 MB.

| | MB a second | write p99, over that with no work | read p99, likewise |
| --- | --- | --- | --- |
| `beside-twice` | 16 | 1.20 | 1.17 |
| `pace-backup` | 138 | 1.19 | 1.28 |
| `pace-restore` | 41 | 1.53 | 1.41 |
| `pace-clone` | 32 | 1.68 | 1.78 |
| `pace-import` | 27 | 1.68 | 1.63 |
| a plain copy of the files, four runs | 1,040 to 1,170 | 12 to 17 | |

[Repairs and moves](earlier-figures.md#repairs-and-moves) were last timed on an earlier build.

## A quiet tenant beside a flood

In `flood`, the quiet tenant sends 1,000 requests a second, half of them writes. Another with the same primary gets 208,000 to 224,000 done.
The target is 1.5 times the p99 alone, and it is missed.

| median and range of three runs | alone | beside the flood |
| --- | --- | --- |
| write p99 (ms) | 1.79 (1.76 to 1.84) | 3.90 (3.05 to 4.46) |
| read p99 (ms) | 1.16 (1.12 to 1.20) | 2.28 (2.07 to 2.96) |

## Failover, idle replicas and restarting

`kill-300` kills a host with 300 replicas at peak load. In three runs, writes paused for 273 to 288 ms at most, and reads for 313 to 316.

In `idle`, each of three hosts holds 1,000 replicas of three families, with small files.

| `idle`, three runs | |
| --- | --- |
| memory for a replica | 49 to 50 KiB |
| a host's open files | 4 |
| a host's CPU with no replicas | 5.3 to 5.6 ms a second |
| with them, 11 s after all were purged | 44 to 124 ms a second |
| from start after `kill -9` of all hosts until every family has answered | 0.61 to 0.64 s |
| RocksDB reopening 1,000 such databases, once | 2.2 s |

## The archive

`archive --window 34` uses a SeaweedFS on the same machine. It restores 410 MiB of values onto idle hosts. Then eight tenants write 5,000 `SET`s a second for an interval of 16 s,
with the archive off and on in turn, three times. The VM was starved of processor time in this run.

| | Neap | target |
| --- | --- | --- |
| writes that would be lost with the site, over `--every` | 0.86 | 1 |
| write p99, on over off | 0.94, which the starving leaves unproven | 1.1 |
| a restore to three copies, over a plain parallel download | 0.19, or 312 MB a second | 0.5 |
| the same, over [a download that saves three copies](restore-speed.md) | 0.55 | |
| bytes uploaded, over the log and the files | 1.00 | 1.1 |
| requests for an idle database | 0 | 0 |

## Large tenants

These were recorded at 7d82a0e3, before 0.3. All have three copies on one machine, TLS, and values of 1 KB that compress to half. Seven clusters shared the VM, with their folders in memory.

### Many slices

Small slices stand in for terabytes.

| `many-slices` | 329 slices | 3,142 | 27,760 |
| --- | --- | --- | --- |
| the hosts' CPU for a random write | 104 µs | 122 µs | 137 µs |
| write p99, at 20,000 a second | 17 ms | 14 ms | 72 ms |
| the hosts' CPU for a flush of one key, with its edit | 30 ms | 45 ms | 120 ms |
| its checkpoint | 25 KB | 208 KB | 1.7 MB |
| a failover, to the first read | 0.13 s | 0.13 s | 0.15 s |
| a restart of all hosts, to the first read | 0.35 s | 0.33 s | 0.54 s |

### Dead data

| `queue`: 100 jobs, among 400 MB of other keys | new | after 1 million jobs | after 100 million |
| --- | --- | --- | --- |
| the median pop | 0.35 ms | 0.34 ms | 0.26 ms |
| the first pop after a move to another primary | 13 ms | 12 ms | 6 ms |

| `dead-space`: 95% of 1 GiB dies | files are under twice the live data plus 32 MiB after |
| --- | --- |
| overwritten by one byte, deleted by range, or expired | 2.6 to 3.4 s |
| deleted, in a database at its quota | 34 s; writes resume after 8 s |

### An hour

    make bench BENCH='hour --window 37'      # 13 GB; without --window it has 30
    python3 -m tools.bench.hour build/hour.json hour.svg

One database has **13.1 GB of values, 6.6 GB as stored**, with default slices and an interval of 20 minutes. It takes 10,000 skewed requests a second: 63% `SET`, 7% `DEL` and
30% `GET`. Another client works a queue, and writes points that expire after two minutes. The primary is killed at 15 minutes, the database moves to a fourth host at 27, and is backed up at 42.

![Speed, latency, disk, memory and etcd's file through the hour](hour.svg)

No answer was wrong among 36 million requests. About a second's worth failed around the failover, and none at any other time. The files settled at 1.2 times the live data, and no deleted data was over 22 minutes old.
The machine was compiling throughout, which decides the latencies. The first three hosts had their folders in memory, and memory climbs after the move because the fourth had a larger cache.

## A power loss and a lost zone

This is [the run of 1483aea](many-machines.md) on separate machines, of two cores each.

| | |
| --- | --- |
| machines | 25 in five zones, with 50 hosts and 25 workers. Three more for etcd, one for clients, and one for the archive |
| data | 24,000 tenants of three families, with 4 GiB of values |
| schedule | an interval of 20 minutes, and a pool of twice the average load |
| load | 11,000 checked requests a second: strings, collections and a partitioned tenant |

Hosts, workers and etcd lost their power and unsynced writes for an interval, and returned at random within two minutes.
Ten minutes later a zone went silent and lost its power for a minute, while the partitioned tenant split from 8 to 16. It was run once.

| promise | result |
| --- | --- |
| no acknowledged write is lost | every key read back right, in five tenants after a rewind from the archive |
| no stale read | a history of 1.2 million operations is linearizable, and no answer was wrong |
| every file is rewritten in time | yes. Deleted values were found on the disks 215,974 times before, and 0 times at the end |
| a flat load, and little waste | waste fell to 1.1%. **The peaks passed 2 and 1.15,** as below |
| phases survive | none changed, in five clones and five moved tenants either |

Each cell below is measured, then **simulated** with no lost zone. Peak is over the average load, and lateness is in intervals.

| interval | peak | waste | lateness |
| --- | --- | --- | --- |
| first | 2.10; 2.11 | 15.7%; 18.7% | 0.566; 0.571 |
| second | 1.27; 1.18 | 2.8%; 0.4% | 0.004; 0.003 |
| third | 1.21; 1.18 | 1.1%; 0.0% | 0.005; 0.003 |

So this run does not show the [bounds on peaks](../docs/promises.md#load-and-waste), and the simulator misses them too on this fleet. They need about 100,000 slices and no very large tenant; here most of 72,000 families had one slice, and one tenant had 6% of the data.
[Version 0.1](drill-of-0.1.md), with 320,000 slices on 250 machines, peaked at 1.83 and then 1.06.

The machines were about 80% busy, and write p99 was 75 ms in the median window. Live traffic last failed 4 s after the last machine's return.
When the zone went, clients of another zone waited up to 5.4 s. Those connected to it waited for their own 30 s timeout.

## 1,200 hosts

These are of commit 3df18ca1, with 1,200 hosts on 150 machines of eight cores, and 24,000 databases. [Another page](where-the-time-goes.md) shows where the time went.

| | |
| --- | --- |
| `status` | 11 s, and 16 s under load. It found every node up |
| 2,000 creations; 22,000 more | 17 s; 68 s |
| a restart of everything, with no clients | 63 s, of which etcd's start was 40 |
| the same, with 30,000 connections retrying | **it did not end** in four minutes |
| skewed requests a second with none failing | 448,000. The next step, of 960,000, had failures |
