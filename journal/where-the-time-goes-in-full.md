# Where the time goes: the tool's tables

As `tools.drill.timing.table` printed them for [the run of commit 3df18ca1](where-the-time-goes.md). The last serving phase is the clients working off their queues.
The step `catch_up` was left out once the restart had failed, so that row is from the samples after the second.

The median server: a handshake 4.8 ms at each end; its disk 355 MB/s, and a sync 0.29 ms; its link 134 MB/s, and a round trip 2.13 ms.

## Seconds

| phase | took | limit | times | half of the servers had finished | 90% | the last | the limit is |
| --- | --- | --- | --- | --- | --- | --- | --- |
| start | 26.2 | 0.60 | 44 | 25.2 | 26.1 | 26.2 | two handshakes for each node, on etcd's cores |
| create | 84.4 | 2.20 | 38 | 75.8 | 75.9 | 76.8 | two swaps for each database, on etcd's cores |
| fill | 117.5 | 7.74 | 15 | 26.8 | 38.9 | 117.5 | the largest tenant, sent twice by one machine |
| restart | over 152.2 | 1.70 | over 90 | never | never | never | a swap for each database and two handshakes for each node, on etcd's cores |
| restart, no clients | 62.8 | 1.70 | 37 | 61.3 | 62.4 | 62.8 | a swap for each database and two handshakes for each node, on etcd's cores |
| catch up | 92.0 | 0.29 | 323 | 63.0 | 66.1 | 92.0 | what fell due, to a worker and back |
| read back | 49.4 | 5.34 | 9 | 15.3 | 19.2 | 49.4 | the data over the clients' links |

## Requests

| phase | answered, k/s | read p50, ms | p99 | write p50 | p99 | failed | wrong | oldest slice, intervals | servers with a late database |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| serve 120k/s | 120 | 17 | 390 | 22 | 430 | 0 | 0 | 1.04 | 0 |
| serve 240k/s | 237 | 26 | 2700 | 32 | 2700 | 0 | 0 | 1.02 | 0 |
| serve 480k/s | 448 | 51 | 6500 | 58 | 6500 | 0 | 0 | 1.02 | 0 |
| serve 960k/s | 862 | 140 | 13000 | 150 | 13000 | 14,424 | 0 | 1.03 | 0 |
| serve 1,920k/s | 1,384 | 1600 | 19000 | 1600 | 19000 | 31,571 | 0 | 1.05 | 0 |
| serve 3,840k/s | 1,838 | 4700 | 25000 | 4700 | 25000 | 110,887 | 0 | 1.03 | 0 |
| serve 120k/s | 2,737 | 11000 | 30000 | 11000 | 30000 | 335,534 | 0 | 1.02 | 0 |
| restart | 27 | 1300 | 15000 | 1300 | 11000 | 13,903,603 | 0 | 2.63 | 150 |

A read takes at least two round trips, 4.26 ms, and a write a sync too, 4.55 ms. At a pipelined write's 13.5 µs, the servers' cores allow 88.9 million requests a second.

## The servers' cores until 90% had finished, %

| phase | computing | sending: system calls | other programs | disk: system calls | kernel threads | the sampler | stolen | waiting for a disk | idle | unexplained |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 2.7 | 0.7 | 2.4 | 0.0 | 0.8 | 0.3 | 6.6 | 0.1 | 85.9 | 0.5 |
| create | 1.2 | 0.7 | 3.2 | 0.1 | 1.2 | 0.4 | 8.3 | 0.3 | 84.0 | 0.6 |
| fill | 11.8 | 7.0 | 9.8 | 1.3 | 4.6 | 0.4 | 18.1 | 4.0 | 45.5 | -2.3 |
| serve 120k/s | 7.2 | 5.8 | 12.1 | 1.9 | 6.1 | 0.5 | 22.5 | 6.0 | 41.8 | -3.9 |
| serve 240k/s | 9.0 | 7.1 | 14.3 | 2.3 | 7.1 | 0.5 | 22.5 | 7.5 | 34.6 | -4.8 |
| serve 480k/s | 10.7 | 8.3 | 16.0 | 2.7 | 7.6 | 0.4 | 24.1 | 9.5 | 26.3 | -5.7 |
| serve 960k/s | 12.6 | 9.6 | 17.3 | 3.3 | 8.2 | 0.4 | 21.3 | 11.2 | 21.8 | -5.7 |
| serve 1,920k/s | 13.0 | 9.8 | 17.4 | 3.2 | 8.2 | 0.4 | 21.0 | 11.4 | 21.3 | -5.7 |
| serve 3,840k/s | 12.3 | 9.4 | 17.2 | 3.2 | 8.3 | 0.5 | 20.7 | 11.4 | 22.6 | -5.6 |
| serve 120k/s | 7.5 | 5.4 | 12.4 | 2.3 | 6.4 | 0.5 | 21.4 | 6.7 | 41.2 | -3.7 |
| restart | 35.3 | 13.5 | 18.9 | 0.5 | 4.9 | 0.4 | 9.6 | 0.7 | 18.7 | -2.7 |
| restart, no clients | 2.4 | 0.9 | 2.8 | 0.3 | 1.4 | 0.4 | 5.7 | 0.9 | 85.1 | 0.1 |
| catch up | 2.4 | 0.9 | 3.0 | 0.3 | 1.4 | 0.4 | 6.0 | 0.9 | 84.6 | 0.1 |
| read back | 15.8 | 7.8 | 10.4 | 0.4 | 3.5 | 0.5 | 13.6 | 0.8 | 49.0 | -1.6 |

## What was waited for meanwhile, %

| phase | a host's loop ran | the busiest | a loop waited for a core | a host was syncing its log | had a replica with no primary | a sync, ms | the busiest server | member of etcd | client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 2 | 26 | 0 | 0 | 0 | 0.0 | 53 | 76 | 5 |
| create | 2 | 9 | 0 | 1 | 29 | 1.9 | 50 | 71 | 11 |
| fill | 14 | 35 | 8 | 13 | 3 | 6.2 | 92 | 78 | 29 |
| serve 120k/s | 10 | 33 | 7 | 22 | 1 | 3.0 | 81 | 74 | 71 |
| serve 240k/s | 12 | 43 | 11 | 32 | 1 | 2.7 | 86 | 75 | 78 |
| serve 480k/s | 15 | 49 | 16 | 48 | 1 | 2.9 | 86 | 81 | 80 |
| serve 960k/s | 17 | 51 | 22 | 59 | 1 | 2.7 | 87 | 79 | 84 |
| serve 1,920k/s | 18 | 47 | 21 | 62 | 1 | 2.6 | 87 | 63 | 86 |
| serve 3,840k/s | 17 | 52 | 20 | 59 | 1 | 2.5 | 90 | 76 | 89 |
| serve 120k/s | 10 | 53 | 7 | 23 | 0 | 2.8 | 86 | 74 | 74 |
| restart | 40 | 56 | 38 | 24 | 96 | 21.0 | 95 | 79 | 78 |
| restart, no clients | 3 | 15 | 1 | 1 | 90 | 2.5 | 41 | 44 |  |
| catch up | 3 | 15 | 1 | 1 | 85 | 2.5 | 43 | 43 |  |
| read back | 17 | 39 | 10 | 2 | 1 | 4.7 | 89 | 52 |  |

## The last three servers, or the busiest

| phase | work is | their work, over the median | their time for a handshake, likewise | busy, % | followers evicted |
| --- | --- | --- | --- | --- | --- |
| start | `peer_dials_total` | 1.0, 1.0, 0.9 | 0.77, 1.02, 0.67 | 5, 31, 4 | 0, 0, 0 |
| create | `replicas` | 1.0, 1.0, 1.0 | 1.16, 1.01, 1.05 | 11, 49, 13 | 0, 0, 0 |
| fill | `logged_bytes_total` | 1.5, 2.7, 6.0 | 0.99, 1.13, 1.09 | 51, 65, 36 | 8, 7, 11 |
| serve 120k/s | `commands_total` | 0.9, 0.0, 1.1 | 1.00, 1.01, 1.18 | 81, 81, 80 | 7, 3, 6 |
| serve 240k/s | `commands_total` | 1.6, 0.8, 0.8 | 1.04, 1.06, 1.16 | 86, 85, 83 | 1, 0, 0 |
| serve 480k/s | `commands_total` | 0.8, 1.5, 1.0 | 1.06, 1.04, 1.06 | 86, 86, 85 | 0, 0, 0 |
| serve 960k/s | `commands_total` | 0.9, 1.9, 0.8 | 1.06, 1.04, 0.97 | 87, 86, 84 | 0, 0, 0 |
| serve 1,920k/s | `commands_total` | 1.0, 1.1, 1.4 | 1.06, 1.27, 1.17 | 87, 86, 85 | 0, 1, 1 |
| serve 3,840k/s | `commands_total` | 0.8, 1.1, 1.0 | 1.06, 1.27, 0.92 | 90, 86, 85 | 0, 0, 2 |
| serve 120k/s | `commands_total` | 0.8, 0.8, 1.4 | 1.06, 1.27, 1.09 | 86, 84, 80 | 0, 0, 0 |
| restart | `elections_total` | 0.6, 0.7, 0.7 | 1.06, 1.27, 0.92 | 95, 94, 93 | 117, 112, 89 |
| restart, no clients | `elections_total` | 1.0, 1.0, 1.0 | 0.73, 0.83, 1.09 | 12, 17, 11 | 7, 1, 4 |
| catch up | `job_input_bytes_total` | 0.8, 0.8, 0.8 | 0.92, 1.14, 0.92 | 29, 39, 16 | 1, 1, 2 |
| read back | `commands_total` | 3.6, 6.0, 2.7 | 1.04, 1.09, 0.92 | 58, 38, 18 | 5, 2, 3 |

## Counts

| phase | for each database: etcd's requests | its ms | elections | handovers | evictions | for each host: connections that etcd took | dials to etcd, refused ones too | to peers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 1.69 | 10.61 | 0.00 | 0.00 | 0.00 | 5.6 | 28.2 | 56.4 |
| create | 8.71 | 21.48 | 0.00 | 0.00 | 0.00 | 6.0 | 5.7 | 19.8 |
| fill | 7.49 | 22.89 | 0.20 | 0.18 | 0.10 | 9.0 | 8.9 | 337.8 |
| serve 120k/s | 8.35 | 25.01 | 0.69 | 0.69 | 0.15 | 1.1 | 0.6 | 79.9 |
| serve 240k/s | 0.64 | 1.91 | 0.05 | 0.04 | 0.00 | 0.1 | 0.0 | 6.6 |
| serve 480k/s | 0.76 | 2.24 | 0.06 | 0.07 | 0.00 | 0.1 | 0.1 | 6.7 |
| serve 960k/s | 0.73 | 2.15 | 0.05 | 0.05 | 0.00 | 0.1 | 0.0 | 6.6 |
| serve 1,920k/s | 0.72 | 2.20 | 0.05 | 0.05 | 0.01 | 0.1 | 0.1 | 8.2 |
| serve 3,840k/s | 0.63 | 1.81 | 0.04 | 0.04 | 0.01 | 0.1 | 0.1 | 7.0 |
| serve 120k/s | 0.61 | 1.70 | 0.04 | 0.04 | 0.00 | 0.1 | 0.0 | 6.7 |
| restart | 22.46 | 70.20 | 2.53 | 0.76 | 2.36 | 59.7 | 106.0 | 2730.2 |
| restart, no clients | 3.38 | 14.83 | 1.18 | 0.18 | 0.03 | 31.0 | 184.0 | 74.1 |
| catch up | 7.01 | 22.53 | 1.20 | 0.20 | 0.04 | 34.0 | 186.9 | 289.4 |
| read back | 4.58 | 10.94 | 0.03 | 0.03 | 0.02 | 3.1 | 2.9 | 229.1 |

## Checks

- 2,000 creations took 16.6 s.
- 22,000 creations took 67.8 s.
- In `create`, `status` took 11.2 s, and found 1200 hosts and 300 workers up, and 24000 databases serving.
- In `serve`, `status` took 16.4 s, and found 1200 hosts and 300 workers up, and 23598 databases serving.
- Values to be deleted were found on disks 215,740 times, and 0 at the end.
- Of 133,194,181 answers to the traffic, 0 were wrong.
- **`restart` failed** on 148 machines: it ran out of time.
- **`catch_up` was not taken.**
