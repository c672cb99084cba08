# Where the time goes in 0.7: the tool's tables

As `tools.drill.timing.table` printed them for [the run of commit 8c0684bc](where-the-time-goes-0.7.md). The last serving phase is the clients working off their queues.

The median server: a handshake 4.6 ms at each end; its disk 388 MB/s, and a sync 0.30 ms; its link 167 MB/s, and a round trip 1.90 ms.

## Seconds

| phase | took | limit | times | half of the servers had finished | 90% | the last | the limit is |
| --- | --- | --- | --- | --- | --- | --- | --- |
| start | 13.3 | 0.58 | 23 | 12.7 | 13.2 | 13.3 | two handshakes for each node, on etcd's cores |
| create | 22.3 | 2.20 | 10 | 19.9 | 19.9 | 19.9 | two swaps for each database, on etcd's cores |
| fill | 62.5 | 6.22 | 10 | 10.2 | 16.2 | 62.5 | the largest tenant, sent twice by one machine |
| restart | 17.5 | 1.68 | 10 | 14.5 | 14.8 | 17.5 | a swap for each database and two handshakes for each node, on etcd's cores |
| restart, no clients | 11.5 | 1.68 | 7 | 11.0 | 11.1 | 11.5 | a swap for each database and two handshakes for each node, on etcd's cores |
| catch up | 75.5 | 0.23 | 330 | 20.5 | 23.5 | 75.5 | what fell due, to a worker and back |
| read back | 25.9 | 4.29 | 6 | 7.4 | 8.4 | 25.9 | the data over the clients' links |

## Requests

| phase | answered, k/s | read p50, ms | p99 | write p50 | p99 | failed | wrong | oldest slice, intervals | servers with a late database |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| serve 120k/s | 120 | 7.2 | 58 | 9.2 | 72 | 0 | 0 | 1.01 | 0 |
| serve 240k/s | 240 | 11 | 81 | 13 | 99 | 0 | 0 | 1.03 | 0 |
| serve 480k/s | 480 | 27 | 160 | 29 | 180 | 0 | 0 | 1.00 | 0 |
| serve 960k/s | 949 | 90 | 2900 | 93 | 2900 | 0 | 0 | 1.01 | 0 |
| serve 1,920k/s | 1,574 | 1700 | 9400 | 1700 | 9400 | 9,915 | 0 | 1.01 | 0 |
| serve 3,840k/s | 2,016 | 5100 | 19000 | 5100 | 19000 | 4 | 0 | 1.01 | 0 |
| serve 120k/s | 2,022 | 9800 | 23000 | 9800 | 23000 | 5,079 | 0 | 1.01 | 0 |
| restart | 31 | 15 | 93 | 18 | 110 | 1,575,131 | 0 | 1.51 | 0 |
| catch up | 100 | 7.6 | 61 | 9.7 | 76 | 1,576,049 | 0 | 1.95 | 0 |

A read takes at least two round trips, 3.80 ms, and a write a sync too, 4.10 ms. At a pipelined write's 13.5 µs, the servers' cores allow 88.9 million requests a second.

## The servers' cores until 90% had finished, %

| phase | computing | sending: system calls | other programs | disk: system calls | kernel threads | the sampler | stolen | waiting for a disk | idle | unexplained |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 4.0 | 0.8 | 2.5 | 0.0 | 0.9 | 0.3 | 2.9 | 0.1 | 88.0 | 0.4 |
| create | 1.9 | 0.6 | 2.8 | 0.1 | 1.1 | 0.4 | 3.8 | 0.3 | 88.7 | 0.4 |
| fill | 7.2 | 4.6 | 9.4 | 1.9 | 4.8 | 0.4 | 12.2 | 5.0 | 55.7 | -1.2 |
| serve 120k/s | 7.2 | 3.7 | 12.6 | 1.7 | 6.5 | 0.4 | 11.8 | 4.8 | 53.6 | -2.3 |
| serve 240k/s | 9.6 | 4.7 | 16.0 | 2.3 | 8.2 | 0.4 | 11.4 | 6.9 | 43.9 | -3.3 |
| serve 480k/s | 12.0 | 5.7 | 18.6 | 2.8 | 9.1 | 0.4 | 10.2 | 9.4 | 35.3 | -3.6 |
| serve 960k/s | 13.8 | 6.8 | 19.2 | 3.3 | 9.3 | 0.4 | 9.4 | 11.9 | 29.4 | -3.6 |
| serve 1,920k/s | 14.5 | 7.4 | 19.4 | 3.7 | 9.5 | 0.4 | 10.1 | 13.1 | 25.7 | -3.8 |
| serve 3,840k/s | 13.7 | 6.9 | 19.2 | 3.4 | 9.5 | 0.4 | 10.4 | 12.5 | 27.7 | -3.7 |
| serve 120k/s | 7.5 | 3.6 | 13.5 | 1.6 | 6.8 | 0.5 | 9.5 | 4.6 | 54.5 | -2.2 |
| restart | 16.0 | 4.5 | 9.8 | 0.8 | 4.1 | 0.4 | 6.8 | 2.8 | 55.6 | -0.9 |
| restart, no clients | 4.9 | 1.2 | 4.1 | 0.3 | 2.1 | 0.3 | 4.2 | 1.3 | 81.4 | 0.3 |
| catch up | 13.6 | 4.6 | 11.4 | 1.4 | 5.4 | 0.4 | 8.5 | 4.4 | 51.9 | -1.5 |
| read back | 12.5 | 5.3 | 10.0 | 0.5 | 4.0 | 0.4 | 8.9 | 1.4 | 56.8 | 0.1 |

## What was waited for meanwhile, %

| phase | a host's loop ran | the busiest | a loop waited for a core | a host was syncing its log | had a replica with no primary | a sync, ms | the busiest server | member of etcd | client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 3 | 38 | 0 | 0 | 0 | 0.0 | 37 | 75 | 6 |
| create | 3 | 12 | 0 | 1 | 7 | 1.3 | 53 | 46 | 18 |
| fill | 10 | 27 | 4 | 17 | 0 | 3.9 | 83 | 67 | 51 |
| serve 120k/s | 10 | 44 | 3 | 11 | 0 | 1.4 | 71 | 43 | 43 |
| serve 240k/s | 13 | 53 | 6 | 19 | 0 | 1.4 | 79 | 36 | 56 |
| serve 480k/s | 16 | 63 | 11 | 33 | 0 | 1.4 | 80 | 31 | 66 |
| serve 960k/s | 19 | 62 | 16 | 46 | 0 | 1.5 | 81 | 25 | 71 |
| serve 1,920k/s | 20 | 47 | 18 | 54 | 1 | 1.6 | 84 | 29 | 71 |
| serve 3,840k/s | 19 | 37 | 16 | 51 | 0 | 1.5 | 81 | 27 | 79 |
| serve 120k/s | 10 | 55 | 3 | 11 | 0 | 1.2 | 75 | 25 | 58 |
| restart | 14 | 62 | 7 | 8 | 86 | 2.1 | 65 | 66 | 74 |
| restart, no clients | 6 | 30 | 1 | 1 | 96 | 1.5 | 54 | 63 | 6 |
| catch up | 13 | 57 | 7 | 11 | 54 | 1.8 | 67 | 55 | 61 |
| read back | 14 | 71 | 5 | 1 | 0 | 1.7 | 80 | 62 | 63 |

## The last three servers, or the busiest

| phase | work is | their work, over the median | their time for a handshake, likewise | busy, % | followers evicted |
| --- | --- | --- | --- | --- | --- |
| start | `peer_dials_total` | 0.9, 1.1, 1.4 | 1.04, 1.13, 0.78 | 5, 13, 12 | 0, 0, 0 |
| create | `replicas` | 1.0, 1.0, 1.0 | 0.63, 1.10, 1.01 | 51, 38, 28 | 0, 0, 0 |
| fill | `logged_bytes_total` | 6.2, 2.1, 3.2 | 0.82, 1.01, 0.94 | 22, 43, 15 | 3, 4, 4 |
| serve 120k/s | `commands_total` | 0.9, 2.1, 0.6 | 1.03, 1.01, 1.10 | 71, 70, 70 | 22, 27, 2 |
| serve 240k/s | `commands_total` | 1.3, 0.8, 0.9 | 1.15, 1.06, 1.03 | 79, 74, 73 | 0, 8, 0 |
| serve 480k/s | `commands_total` | 1.3, 0.9, 1.0 | 1.15, 1.03, 1.10 | 80, 76, 74 | 0, 0, 0 |
| serve 960k/s | `commands_total` | 1.3, 1.0, 0.6 | 1.15, 0.90, 1.10 | 81, 80, 76 | 0, 0, 0 |
| serve 1,920k/s | `commands_total` | 1.0, 1.3, 0.9 | 0.90, 1.15, 1.03 | 83, 78, 78 | 0, 0, 0 |
| serve 3,840k/s | `commands_total` | 1.2, 1.1, 0.7 | 0.90, 1.15, 1.10 | 80, 80, 75 | 0, 0, 0 |
| serve 120k/s | `commands_total` | 2.3, 0.3, 0.4 | 1.15, 1.10, 1.09 | 75, 68, 62 | 1, 0, 3 |
| restart | `elections_total` | 1.0, 0.9, 0.9 | 1.00, 1.05, 0.72 | 60, 48, 57 | 3, 8, 2 |
| restart, no clients | `elections_total` | 1.0, 1.0, 1.0 | 0.96, 1.13, 0.81 | 14, 29, 12 | 0, 0, 0 |
| catch up | `job_input_bytes_total` | 1.2, 3.2, 0.8 | 0.97, 0.94, 1.21 | 49, 39, 59 | 14, 8, 9 |
| read back | `commands_total` | 5.9, 2.4, 3.8 | 0.82, 1.00, 0.72 | 26, 32, 18 | 0, 0, 0 |

## Counts

| phase | for each database: etcd's requests | its ms | elections | handovers | evictions | for each host: connections that etcd took | dials to etcd, refused ones too | to peers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 1.51 | 7.06 | 0.00 | 0.00 | 0.00 | 5.3 | 18.4 | 45.4 |
| create | 2.03 | 7.01 | 0.00 | 0.00 | 0.00 | 3.9 | 3.8 | 18.7 |
| fill | 4.70 | 8.74 | 0.06 | 0.06 | 0.02 | 1.6 | 1.3 | 66.4 |
| serve 120k/s | 7.04 | 19.01 | 0.19 | 0.18 | 0.10 | 0.7 | 0.2 | 86.5 |
| serve 240k/s | 0.68 | 1.83 | 0.03 | 0.03 | 0.02 | 0.1 | 0.0 | 7.0 |
| serve 480k/s | 0.69 | 1.87 | 0.03 | 0.03 | 0.01 | 0.1 | 0.0 | 7.3 |
| serve 960k/s | 0.58 | 1.62 | 0.02 | 0.02 | 0.00 | 0.0 | 0.0 | 6.6 |
| serve 1,920k/s | 0.58 | 1.71 | 0.02 | 0.02 | 0.01 | 0.1 | 0.0 | 6.8 |
| serve 3,840k/s | 0.56 | 1.56 | 0.01 | 0.01 | 0.00 | 0.0 | 0.0 | 7.0 |
| serve 120k/s | 0.60 | 1.63 | 0.02 | 0.02 | 0.00 | 0.0 | 0.0 | 7.0 |
| restart | 2.93 | 7.12 | 1.05 | 0.05 | 0.03 | 9.5 | 31.2 | 105.3 |
| restart, no clients | 1.51 | 4.56 | 1.01 | 0.01 | 0.00 | 5.7 | 28.3 | 41.0 |
| catch up | 5.86 | 15.83 | 1.14 | 0.14 | 0.06 | 10.0 | 31.4 | 145.6 |
| read back | 3.07 | 5.56 | 0.01 | 0.01 | 0.00 | 4.3 | 4.4 | 56.4 |

## Checks

- 2,000 creations took 2.6 s.
- 22,000 creations took 19.8 s.
- In `create`, `status` took 3.4 s, and found 1200 hosts and 300 workers up, and 24000 databases serving.
- In `serve`, `status` took 3.8 s, and found 1200 hosts and 300 workers up, and 23975 databases serving.
- In `catch_up`, `status` took 3.3 s, and found 1200 hosts and 300 workers up, and 23981 databases serving.
- Values to be deleted were found on disks 215,803 times, and 0 at the end.
- Of 145,749,197 answers to the traffic, 0 were wrong.
