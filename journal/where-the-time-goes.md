# Where the time goes

The main job is to serve a skewed fleet's reads and writes while keeping every purge deadline. This page times it at the size of Harbor's fleet: 1,200 hosts, 300 workers and 24,000 databases.

## The questions

These were written before any machine was started.

| | the question | why one machine leaves it open |
| --- | --- | --- |
| a | In each phase, how far is the fleet from its hardware's limit, and is the time spent busy, in a tail or waiting? | 1,200 hosts on 32 cores would measure only the shortage of cores |
| b | At what rate does it break, what gives way first, and are deadlines kept meanwhile? | The hottest tenant's share grows with the fleet's rate, which one machine can't offer |
| c | With [the three loops](large-fleets.md) ended, do all databases serve within 20 s of a power loss, with clients waiting and without? | A throttled etcd with 150 hosts only resembles it |
| d | Is `status` right, how long does it take, and how long do 2,000 creations? | Their cost is a handshake for each node |

The fewest machines that give each host a core are 150 of eight cores. With three for etcd and 24 for clients, that is 177, for about a quarter of an hour.

## The answers

- **a. The machines mostly waited.** No phase is within twice its limit: the nearest is 9 times, and a typical request 4. Starting, creating and restarting wait for etcd, with the servers 85% idle. Filling and reading back have a long tail, which is the largest tenants.
- **b. It breaks between 480,000 and 960,000 requests a second,** where single hot tenants are refused. Every deadline was kept up to 3.8 million offered, and none of 133 million answers was wrong.
- **c. No.** With 30,000 connections retrying, **the fleet did not come back at all** in four minutes (17.61). With no clients it took 63 s, of which etcd's own start was 40 (27.30).
- **d. `status` found every node up,** in 11 s, and in 16 s under load. 2,000 creations took 17 s.

## The table

One run, of commit 3df18ca1, by [`tools.drill.timing`](../docs/drill.md#timing-the-main-job). [Its own tables](where-the-time-goes-in-full.md) have more columns.
Times are seconds from the first machine's start of the phase. Shares are of the 150 servers' cores, until 90% of them had finished. A serving phase lasts a set time, so it has no tail but that of its requests.

| phase | took | its limit | half; 90%; the last had finished | requests, ms: read p50; p99, write p50; p99 | computing, % | sending | disk | stolen | idle | waiting for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start | 26.2 | 0.6 (A) | 25.2; 26.1; 26.2 | | 3 | 3 | 1 | 7 | 86 | etcd, whose busiest member was 76% busy | Waiting for others: all end together |
| create 24,000 | 84.4 | 2.2 (B) | 75.8; 75.9; 76.8 | | 1 | 4 | 2 | 8 | 84 | etcd (71%), with 8.7 requests for each database | Waiting for others. The command then ran for 8 s more |
| fill 16 GiB | 117.5 | 7.7 (C) | 26.8; 38.9; **117.5** | | 12 | 17 | 10 | 18 | 46 | clients: a tenant has one connection, with 256 KiB in flight | More work: 1.5, 2.7 and 6 times the median. The last clients had the three largest tenants |
| serve 120,000/s | 127 | 4.3 and 4.6 ms (D) | | 17; 390, 22; 430 | 7 | 18 | 14 | 23 | 42 | the next request. A loop ran for 10% of the time, and waited for a core for 7% | Slower machines: the fifth that had most stolen, 35 to 63%, made 41% of the handovers |
| 240,000/s | 10 | the same | | 26; 2,700, 32; 2,700 | 9 | 21 | 17 | 23 | 35 | the same: 12%; 11% | |
| 480,000/s | 10 | the same | | 51; 6,500, 58; 6,500 | 11 | 24 | 20 | 24 | 26 | 15%; 16% | |
| 960,000/s: 862,000 answered, 1,400 failed | 10 | the same | | 140; 13,000, 150; 13,000 | 13 | 27 | 23 | 21 | 22 | 17%; 22%. A host was syncing for 59% | Slower machines: clients with under a fifth stolen had a p99 of about 1 s, and one with 62% had 24 s. More work: the tenth largest tenant got `TRYAGAIN overloaded` |
| 1,920,000/s: 1,384,000; 3,200 | 10 | the same | | 1,600; 19,000, 1,600; 19,000 | 13 | 27 | 23 | 21 | 21 | 18%; 21% | |
| 3,840,000/s: 1,838,000; 11,000 | 10 | the same | | 4,700; 25,000, 4,700; 25,000 | 12 | 27 | 23 | 21 | 23 | 17%; 20% | Every client had a queue of seconds |
| power returns, clients retrying | **never** | 1.7 (E) | 2 of 150 in 152 s | 1,300; 15,000, 1,300; 11,000, and 77% failed | 35 | 32 | 6 | 10 | 19 | etcd's start, for 20 s. Then a core: a loop ran for 40%, and waited for one for 38% | A fault that feeds itself: 2,700 dials for each host |
| power returns, no clients | 62.8 | 1.7 (E) | 61.3; 62.4; 62.8 | | 2 | 4 | 3 | 6 | 85 | etcd's start, for 40 s, and then its swaps | Waiting for others |
| catch-up, from that return | 92.0 | 0.3 (F) | 63.0; 66.1; 92.0 | | 2 | 4 | 3 | 6 | 85 | a primary. Rewrites ended 2 to 4 s after the elections | Not traced. They had ordinary work and speed, and each had evicted a follower |
| read back 16 GiB | 49.4 | 5.3 (G) | 15.3; 19.2; 49.4 | | 16 | 18 | 5 | 14 | 49 | clients, as in filling | More work: 2.7, 3.6 and 6 times the median |

**Computing** is the nodes' user time. **Sending** is their threads' system time, but for the disk's, and the other programs on the machine, which are its tunnel: that is 57 to 82% of it.
**Disk** is the disk threads' system time, the kernel's threads, and idle time with a disk call waiting. **Stolen** is time that a virtual core wanted, and did not get.
Rows add up to as much as 106, since the kernel counts tasks and cores separately. Creating, filling, the catch-up and reading back are timed from samples a second apart. Only the traffic's requests were timed singly.

### How the limits were counted

The median server, with nothing else running, took 4.8 ms for its end of a handshake. Its disk wrote 355 MB/s and synced in 0.29 ms. Its link carried 134 MB/s, with a round trip of 2.1 ms.

| | the largest bound |
| --- | --- |
| A | Two handshakes for each of 1,500 nodes, on etcd's 24 cores. A member's handshake is taken to cost what a host's does |
| B | Two swaps for each database on those cores, at 1.1 ms, [the least that has been seen](large-fleets.md#what-a-restart-needs) |
| C | The largest tenant, 519 MB, sent to two followers over one link. Spread evenly, the clients' links would allow 5.3 s |
| D | Two round trips, and for a write a sync. At a pipelined write's [13.5 µs](many-machines.md#a-rates), 1,200 cores would allow 89 million requests a second |
| E | A, and one swap for each database |
| F | The 2.9 GB that fall due in 40 s, to a worker and back over 150 links. About 3 GB were overdue |
| G | 16 GiB over the 24 clients' links |

### What was checked

| | |
| --- | --- |
| answers | 133 million in the traffic, and none was wrong |
| deadlines | No host counted a late database at any rate. The oldest slice was 1.05 intervals old |
| deleted values | Found on the disks 215,740 times before, and 0 times at the end |
| stored keys | All 16 GiB read back right, after both power losses |
| **not checked** | The traffic's own 1 GiB was never read back after the power loss, since the fleet did not return while its clients lived. Nor was there a catch-up under traffic |

## How this falls short of Harbor

| | here | Harbor |
| --- | --- | --- |
| a host | one virtual core, of which a fifth was stolen under load, and an eighth of a disk | 16 cores and its own disks |
| data | 17 GiB, or 15 MiB for each host, all in memory. Nearly every slice is tiny | 4 PB |
| databases | 24,000, all busy, with strings only and no partitions | 300,000, of which 24,000 are busy |
| interval | 2 minutes, with no cap on the pool. So this does not give the pool's size | a week |
| requests for each host | 100 to 1,500 a second, with almost nothing to batch at first | 42,000 |
| network | tunnels that run on the same cores: 2.1 ms and 134 MB/s for eight hosts | a real one |
| a power loss | 45 s, and all return within 2 s | a week, and they return over two minutes |

So the requests' figures say more about these machines than about Neap. The counts, and the waits for etcd, should carry over.

## The large fleet's targets

| | before | now | target |
| --- | --- | --- | --- |
| all 24,000 serve after a restart, with no clients | over 80 s | 63 s: 40 for etcd to start, and 23 more | 20 s |
| the same, with clients retrying | not run | **not in four minutes** | 20 s |
| etcd's requests for each database in a restart | 9.3 | 3.4, and 22 with clients | 2.5 |
| elections for each | 1.13 | 1.18 | |
| `status` | wrong | right: 11 s, and 16 s under load | right, in 2 s |
| 2,000 creations | 8 to 28 s | 17 s | 4 s |

None is met but that `status` is right. Under load it found 23,598 databases serving, while 130 a second were being handed over and no request failed.
Asking hosts for their metrics makes each read etcd every 5 s, which is about 0.2 of the 3.4. Hosts that return over two minutes, 300,000 databases, a lost zone and a killed host were not run.

## What stands in the way, in order

**1. A restart under clients never ends (17.61).** Etcd answered after about 20 s. From then on hosts dialled each other 14,000 to 38,000 times a second, and the servers were 82 to 93% busy.
After a minute 10,000 to 15,000 of the 72,000 replicas still had no primary, and that never fell: each second brought about 300 elections and 500 evictions. The servers sent 70,000 packets again each second.
The clients were told to stop after 165 s, and then kept trying to read their keys back. Without any, a restart took 74 dials for each host. The metric does not say who dialled. [Counting with 480 hosts](large-fleets.md#who-dials-in-the-storm) showed it, and led to a fix.

**2. A login is dear (27.32).** Visiting each tenant once took 230 to 340 dials for each host, or 11 to 17 for each tenant, even with no fault. A visit logs in twice: at any host, and then at the primary. The likely cause [has since been narrowed](large-fleets.md#what-changed), which was shown only in the simulation.

**3. Etcd's members start one after the other (27.30).** One used 1.4 cores for 18 s, and only then did the next, for 15 s. Nothing answered until both had. They wait in turn [since 23.60](../src/cli/serve/etcd_start_rule.h), so the time that each takes to open its data is added up.
In the first restart this took about 20 s. Why a member takes so long was not traced. Its log is the guess: up to 10,000 batches of swaps since its snapshot.

**4. Uneven machines keep a quarter of the databases a copy short (27.31).** At 120,000 requests a second, 4,400 to 7,600 databases were degraded, and 130 were handed over each second, all through.
Logs show hosts giving way because their "network adds" time to a write. A tenth of the hosts may step aside, and each is in a database's three, which would make 27%.

**5. Creating and `status` dial every host** from one thread, at 4.8 ms each: 7 s of `status`. The controller could answer for the fleet.

**6. The largest tenant sets the tail,** and the hottest ones break first. Partitions would spread them, and were not used.
