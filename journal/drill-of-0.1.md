# The fleet drill of version 0.1

24,000 tenants on 1,200 hosts and 300 workers, through a power loss on every machine.

![Demand on the pool, real and simulated, and write p99](drill-of-0.1.svg)

## The run

| | |
| --- | --- |
| machines | 250 virtual machines of one core and 4 GiB, in five zones, each with four or five hosts and one or two workers. Three of 8 cores for etcd, and three for clients |
| network | tunnels that use those same cores, about 2 ms a round trip. TLS on every link |
| data | 100 GiB of 1,000 B values, 51.7 GiB in files, in over 320,000 slices. The largest tenant has 0.5% |
| schedule | an interval N of 8 minutes. Workers capped at twice the average load |
| load | 12,000 requests a second, half of them writes, on 6,000 tenants. 144 more clients record histories on 200 further databases |

Four minutes after the data was loaded, power was cut for just over an interval, dropping unsynced writes. Machines
returned at random within two minutes, and etcd had a majority after 42 s. Then came these, in intervals since
the first returned:

| when | fault |
| --- | --- |
| 1.15 | a zone is cut off for 45 s |
| 1.55 | three machines of one zone are destroyed, with 15 hosts |
| 1.7 | a third of the workers are killed for 60 s |

It was run once, at commit 631dd17. The processors differ by up to a factor of two.

## Results

| promise | result |
| --- | --- |
| no acknowledged write lost | all 100 GiB read back right, and so did every key of the live load |
| no stale read | three histories of 2.88 million operations in all are linearizable; no wrong answer in the live load |
| no deleted value left | 72,000 marked values were found 215,208 times before their deletion, and 0 times at the end on the 247 machines that were left |
| serving within 60 s of the last machine's return | the live load's last failure came within 4 s. A round of checked reads and a write on all 24,000 tenants, begun at that return, took 17 s and no retry |
| lost hosts replaced | yes, with no operator. Their databases' purges count as late until `neap host remove` |

Each cell is the cluster's own record, then the simulator's prediction for the same fleet with the same spread
of returns and no other fault. Peak is over the ideal load, and lateness is in intervals.

| interval | peak | waste | lateness | retries |
| --- | --- | --- | --- | --- |
| 0 | 1.83; 1.79 | 15.3%; 14.7% | 0.571; 0.571 | 34,826 |
| 1 | 1.07; 1.04 | 3.6%; 2.3% | 0.057; 0.002 | 12,810 |
| 2 | 1.06; 1.04 | 0.6%; 0.0% | 0.017; 0.002 | 1,282 |

The bounds are a peak of 2.0 and a lateness of 0.6 in the catch-up, then 1.15, 0.06 and a waste of 2%. The simulator
has 1,037 retries in all, since its pool is whole from the start. The records of the destroyed hosts are missing.

Write p99 is of the requests that succeeded, over the clients' 5 s windows. Each machine's one core carries the rewrites too.

| write p99 | median window | worst window |
| --- | --- | --- |
| the two minutes before the cut, while replicas were still being balanced | 43 ms | 82 ms |
| while machines returned, and clients reconnected | 2.6 s | 32 s |
| the rest of the catch-up | 49 ms | 190 ms |
| around the partition | 31 ms | 4.3 s |
| converged | 29 ms | 119 ms |

| load | while machines returned | converged |
| --- | --- | --- |
| etcd's busiest machine, with its tunnels | 4.1 cores | 0.7 cores |
| etcd's busiest member | | 0.46 cores and 1.7 GiB, with a file of 245 MiB |
| the median machine; the busiest | 49%; 71% | 38%; 58% |
| the median host; the busiest | | 0.02 cores and 38 MiB; 0.09 cores and 83 MiB |

Creating the 24,200 databases took 27 s, and loading them 127 s.

## Smaller fleets

The same drill with the same machines, and fewer of everything, ran on earlier builds. Nothing was lost, every history was
linearizable, and no marked value was left.

| machines | interval | all served, after the last return | peak: catch-up; interval 2 | lateness: catch-up | waste: interval 2 | write p99: before; interval 0; 2 |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 20 minutes | 9 s | **2.05**; **1.39** | 0.583 | 0.8% | 10; 12; 32 ms |
| 50 | 8 minutes | 13 s | 1.89; 1.14 | 0.571 | 0.9% | 13; 25; 21 ms |

Ten machines have only about 13,000 slices, so chance lifts their peaks: converged, the simulator gives 1.21.
Another 10 went through 130 s of random faults: power losses on single machines and etcd members, a pause, and partitions
in both directions and in one. Their 91,557 recorded operations were linearizable, and all 4 GiB read back right.
And 10, at a 2-minute interval, lost half of their workers for half an interval: lateness rose to 0.036, and no request failed.

For throughput, one connection to each tenant sends GETs and SETs of 200 B flat out, for 50 s. The same 50 machines
ran as five fleets of 10 and as one of 50, with etcd on three machines of each fleet. Each was run once.

| machines | requests a second for each host |
| --- | --- |
| 10 | 310 (292 to 319 over the five) |
| 50 | 268, or 14% less |
