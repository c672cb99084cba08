# Where the time goes, in 0.7

This repeats [the run of 3df18ca1](where-the-time-goes.md), with the same plan: 1,200 hosts, 300 workers and 24,000 databases.

## The questions

These were written before any machine was started.

| | the question | why one machine leaves it open |
| --- | --- | --- |
| a | Do all databases serve within 20 s of a power loss, under 30,000 retrying connections? No commit that was kept has shown it (17.61) | 1,200 hosts on 32 cores would measure only the shortage of cores |
| b | On machines of uneven speed, do handovers die down, and does p99 at 120,000 requests a second fall from 400 ms to 50 (27.31)? | The simulation's noise is our own guess at such machines |
| c | Do 24,000 creations take 20 s, and `status` 2? | Their cost grows with the number of nodes |
| d | What is waited for once those are out of the way? | |

The fewest machines that give each host a core are again 177 of eight cores, for about a quarter of an hour. Four small ones first check the scripts, for a few minutes. In all they took 343 core-hours.

## The answers

| | 3df18ca1 | now | the limit | target |
| --- | --- | --- | --- | --- |
| a. all serve after a power loss, under 30,000 retrying connections | not in four minutes | **17.5 s** | about 5, with etcd's start rule | 10, **missed**; the promise of 20 held |
| the same with no clients | 62.8 s | 11.5 s | the same | |
| b. p99 at 120,000 requests a second: reads; writes | 390; 430 ms | 58; 72 ms | 3.8; 4.1 | 50, **missed** |
| databases a copy short meanwhile, of 24,000 | 4,400 to 7,600 | 300 to 1,600 | 0 | 720, **missed** in about half of the samples |
| handovers a second | 130 | 34 | 0 | to die down: **they did not** |
| c. 24,000 creations | 84 s | 22 s | 2.2 | 20, **missed** |
| `status`; under load | 11; 16 s | 3.4; 3.8 s | | 2, **missed** |
| the highest rate with no failure, and its p99 | 448,000; 6.5 s | 949,000; 2.9 s | | |

**d.** Starting and restarting still wait for etcd. Requests wait for cores and for the network's tunnels.

**This is one run, and its machines were quieter.** At 120,000 a second 12% of their time was stolen, where it had been 23%. So some of the gain in latency is not Neap's. The counts are: a restart took 2.9 requests to etcd for each database and 105 dials for each host, where it had taken 22 and 2,700.
The earlier commit was also from before [the fixes of the storm](large-fleets.md#who-dials-in-the-storm) and of [27.30](bugs/27.30-members-that-started-in-turn.md). With those, [a build that was lost](work-that-was-lost.md#figures) came back in 38 s.
What each later change gains by itself is in [Ending the waiting](ending-the-waiting.md) and [Uneven machines](uneven-machines.md).

## The table

The commit is 8c0684bc, built without a profile. Columns and limits are [as before](where-the-time-goes.md#how-the-limits-were-counted), and [the tool's tables](where-the-time-goes-0.7-in-full.md) have more.
The median server took 4.6 ms for its end of a handshake, wrote 388 MB/s and synced in 0.30 ms. Its link carried 167 MB/s, with a round trip of 1.9 ms.

| phase | took (before) | its limit | half; 90%; the last had finished | requests, ms: read p50; p99, write p50; p99 | computing, % | sending | disk | stolen | idle | waiting for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 13.3 (26.2) | 0.6 | 12.7; 13.2; 13.3 | | 4 | 3 | 1 | 3 | 88 | etcd, whose busiest member was 75% busy | Waiting for others: all end together |
| create 24,000 | 22.3 (84.4) | 2.2 | 19.9; 19.9; 19.9 | | 2 | 3 | 2 | 4 | 89 | the one command, and etcd (46%), with 2.0 requests for each database | Waiting for others |
| fill 16 GiB | 62.5 (117.5) | 6.2 | 10.2; 16.2; **62.5** | | 7 | 14 | 12 | 12 | 56 | clients: a tenant has one connection | More work: 6.2, 2.1 and 3.2 times the median |
| serve 120,000/s | 127 | 3.8 and 4.1 ms | | 7.2; 58, 9.2; 72 | 7 | 16 | 13 | 12 | 54 | the next request. A loop ran for 10% of the time, and waited for a core for 3% | Slower machines: a tenth of the servers had 25 to 48% stolen |
| 240,000/s | 10 | the same | | 11; 81, 13; 99 | 10 | 21 | 17 | 11 | 44 | the same: 13%; 6% | |
| 480,000/s | 10 | the same | | 27; 160, 29; 180 | 12 | 24 | 21 | 10 | 35 | 16%; 11% | |
| 960,000/s: 949,000 answered | 10 | the same | | 90; 2,900, 93; 2,900 | 14 | 26 | 25 | 9 | 29 | 19%; 16%. A host was syncing for 46% | The busiest servers were 81% busy, and the busiest client 71% |
| 1,920,000/s: 1,574,000, and 1,000 failed | 10 | the same | | 1,700; 9,400, 1,700; 9,400 | 15 | 27 | 26 | 10 | 26 | 20%; 18% | Tenants got `TRYAGAIN overloaded` |
| 3,840,000/s: 2,016,000 | 10 | the same | | 5,100; 19,000, 5,100; 19,000 | 14 | 26 | 25 | 10 | 28 | 19%; 16% | Clients had queues of seconds |
| power returns, clients retrying | 17.5 (never) | 1.7 | 14.5; 14.8; 17.5 | 15; 93, 18; 110, of those that were answered | 16 | 14 | 8 | 7 | 56 | etcd's start for 4 s, its handshakes and listings for 3, and its swaps for 8 | Not traced: ten replicas of 72,000 were left at 16 s |
| power returns, no clients | 11.5 (62.8) | 1.7 | 11.0; 11.1; 11.5 | | 5 | 5 | 4 | 4 | 81 | the same, with 4 s of swaps | Waiting for others |
| catch-up, from the first return | 75.5 (92.0, with no clients) | 0.2 | 20.5; 23.5; **75.5** | 7.6; 61, 9.7; 76 | 14 | 16 | 11 | 9 | 52 | a primary, and then the pool | Not traced. Of 4.5 GB, 0.12 were left at 25 s. Those servers had evicted 8 to 14 followers |
| read back 16 GiB | 25.9 (49.4) | 4.3 | 7.4; 8.4; 25.9 | | 13 | 15 | 6 | 9 | 57 | clients, as in filling | More work: 5.9, 2.4 and 3.8 times the median |

### What was checked

| | |
| --- | --- |
| answers | 146 million in the traffic, and none was wrong. It ran through the first power loss, and then read back all that it had written |
| deadlines | No host counted a late database. The oldest slice was 1.03 intervals old in service, and 1.95 in the catch-up |
| deleted values | Found on the disks 215,803 times before, and 0 times at the end |
| stored keys | All 16 GiB read back right, after both power losses |

It [falls short of Harbor](where-the-time-goes.md#how-this-falls-short-of-harbor) as the first run did.

## What stands in the way, in order

**1. etcd's processor, in a restart.** No database was elected in the first 6 s. From the fifth second to the fourteenth, two members each computed on 4.3 to 5 of their 8 cores, and the third on half as many. In all they spent 7.1 ms for each database, where a swap takes 1.1.
The rest is handshakes, listings and watches, through a JSON gateway that took [38% of a member's time](ending-the-waiting.md#creating-16170). Speaking gRPC to etcd, and spreading hosts over a member that answers late, have not been tried.
Clients add 6 s: their logins double the requests, from 1.5 to 2.9 for each database.

**2. A write waits for the slowest of three machines.** Clients with 2% stolen had a read p99 of 54 ms, and those with 20% had 56 to 68. So the tail is the servers'. A tenth of those had over a quarter of their time stolen, and nearly every tenant's requests meet some such moment.
Stepping aside does not cure noise that most hosts share: [40 noisy hosts](uneven-machines.md) had the same p99 with it and without. Only acknowledging on two copies of three would, and that is another promise.

**3. Hosts still step aside on such machines.** The ends of the logs have 265 for the network, 5 for the disk and 2 for the processor. Between 1.3% and 6.5% of the databases were a copy short, with no trend. The bar of three times the common drag is passed by the worst machines' worst moments.

**4. The largest tenant sets the tail** of filling and reading back, through its one connection. Partitions would spread it, and were not used.

**5. `status` computes,** for 1.2 s on a faster core, and [lists the catalog](ending-the-waiting.md#surveys).

A lead: the logs have 625 of "a flush failed and will be retried", such as a host that "has no address for its primary". It may be why the catch-up has a tail.
