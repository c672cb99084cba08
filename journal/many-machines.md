# Four questions for many machines

These were written before any machine was started.

| | the question | what 32 cores left open | the fewest machines that answer it |
| --- | --- | --- | --- |
| a | Does one partitioned tenant's write rate grow in proportion to its primaries? Does the fleet's? | [8 primaries gave 3.3 times one](routing.md), against a target of 6.4. All 24 hosts shared one disk, and the clients had 8 cores | 24 for hosts, so that no two replicas share a disk, and a client for each primary |
| b | How fast is a destroyed host repaired when many machines send and receive? | Repair was timed with one sender and one receiver, on one disk | the same machines, as fleets of 6 and of 24 |
| c | Do the five promises hold at an interval of 20 minutes, through a power loss and a lost zone, with a tenant that splits and the archive on? | [The drill on one machine](drill-at-size.md) ended only at 75 hosts, checked no purge, and its SIGKILL dropped no unsynced write | 25 of two cores, which 72,000 replicas need, with three for etcd, a client and an object store |
| d | Does any cost for each host grow with the number of machines? | Creating databases slowed 64-fold from 75 hosts to 1,200, with one etcd member that shared their cores. A restart was timed at one size | the same machines, with more and more hosts on each. More machines only if the trend leaves it open |

One set of machines serves all four: a, b and d can run while c's fleet is without power.

The first run of d at 1,200 hosts stopped because `host list` never found them all up. That leaves d open, so 14 more machines of four cores repeat it, with and without a fix.

Those had 30 hosts for each core, and ran out of CPU, so d is still open. The run with 300 hosts had 6 for each core, and 1,200 at that density take 100 machines.

## The setting

The servers ran 1483aea. The clients had [two small changes](many-machines-clients.patch), which apply to that commit. Every link had TLS.
The machines were virtual, with 4 GiB for each core. Their network was tunnels that used those same cores, and their processors can differ twofold. About 5 to 10% of their time was stolen.
Steps were run one at a time, and not by `tools.drill.fleet`'s own driver.

## a: rates

24 machines of two cores had one host each, and 8 of four cores a client and a worker each. They ran as eight fleets of 3 hosts, four of 6, two of 12 and one of 24, so that each size had the same processors.
A client kept 16 `SET`s of 200 B in flight on each of 128 connections for 6 s, on skewed keys in memory, and then read every key back. None was wrong.

| thousands a second, the mean fleet of each run | 3 hosts | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| one tenant, with a partition for every 3 hosts | 111, 112 | 206, 212 | 359, 412 | 788, 796, 735 |
| over 3 hosts | | 1.9 | 3.5 | **6.9** (6.6 to 7.1) |
| hosts' CPU for each write, µs | 11.2, 11.5 | 12.4, 11.9 | 13.0, 12.1 | 11.4, 11.7, 13.4 |
| 16 tenants for each host | 153, 136 | 279, 269 | 450, 488 | 882, 1,010 |
| over 3 hosts | | 1.9 | 3.2 | **6.5** (6.1 to 7.0) |
| hosts' CPU for each write, µs | 10.7, 12.0 | 11.7, 11.9 | 13.7, 13.3 | 14.0, 13.0 |

The tenant meets the target of 6.4, so the shared machine was why it gave 3.3. The fleet's mean only just meets it, and one of its two runs misses.

The runs are short and few. With one tenant on 24 hosts, the clients' windows began up to 5 s apart (the first run's lasted 8 s), which can overstate the sum. But a write's CPU would then seem to fall, and it doesn't.
Five small fleets of the first round have no figure for the tenant, which was never created, probably by 17.63. One run of the fleet is void, since its hosts were stopped too soon.

**The roofline.** A primary's process used 0.8 cores, or 7.5 µs a write, so one thread would allow 133,000 a second. Its machine was 85% busy.
For the fleet, 48 cores at 13.5 µs would allow 3.5 million. It reaches 0.27 of that, since the machines spend as much again outside Neap, and the closed loop leaves them partly idle:

| % of the fleet's samples | idle | tunnels | kernel threads | the loop: Neap's code | its system calls | its TLS | threads that write |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fleets of 3 | 41 | 13 | 14 | 9.0 | 8.2 | 2.0 | 6.4 |
| one of 24 | 38 | 14 | 14 | 9.1 | 8.8 | 1.6 | 7.6 |

No part stands out. A write costs a fifth more from 12 hosts on, presumably since a host's rounds are shared among 8 or 16 peers, and not 2.

## b: repair

Each host had 60 replicas and 2 GiB, and got 200 checked requests a second. One was killed, its folder was deleted, and `host remove --wiped` was run at once. Its machine stayed, since it had c's data.
With three zones, only its own zone can receive. Each ran once, and every key read back right: 7.5 and 30 GiB.

| hosts | receivers | until no copy was missing | MB a second | for each receiver | requests that failed; longest pause of writes |
| --- | --- | --- | --- | --- | --- |
| 6 | 1 | 19.0 s | 114 | 114 | 163; 0.74 s |
| 24 | 7 | 8.0 s | 263 | 38 | 56; 0.23 s |

Seven receivers gave only 2.3 times one. Replicas of 34 MiB are too small to tell why: nothing finished in the first 1.5 s, and then they finished in bursts, the largest at about 780 MB a second.
**10 TB in 30 minutes takes 5.6 GB a second, and is not shown.** It would need 50 to 150 such receivers.

## c: the promises

[The manual](figures-before-0.6.md#a-power-loss-and-a-lost-zone) has the setting and the verdicts. Besides those:

- The load was 6,000 requests a second on 2,000 tenants, 3,000 of the mix on 12, and 2,000 on the partitioned one. 40 more databases had histories recorded. The archive was SeaweedFS, with a `--keep` of one interval.
- The zone was lost at 0.59 intervals, at the end of the catch-up and not early in it as planned. The split then took 18 s, against 1.8 s when calm. No machine was destroyed.
- Just before that, one host was 47 ms slower than its peers, and `status` found 32 databases not serving. The mix got `TRYAGAIN overloaded` before and after.
- A visit to every tenant needed no retry after the power's return, and 22 without the zone. Each took 66 s, probably for the client's handshakes, so neither shows that all served within 20 s. The second outlasted the zone's absence by 5 s.
- `status` called the archive late in erasing for 23,317 databases at 1.2 intervals, for 15,775 at 1.4, and for none at 2.1. The outage had put their purges off by as much as `--keep`.
- The drill's own comparison of phases failed: 49 tenants had gained a family since theirs were noted. In the five that were looked at it was `(members)`, which comes with a first collection. Every phase that had been noted was unchanged. The drill's check is as it was, so it can fail in this way.
- The pool refused 9,103 requests in two intervals. The simulator expected 25.

## d: costs

[The manual](../docs/drill.md#costs-as-the-fleet-grows) has the idle costs. There were 20 databases and a quarter of a worker for each host. The restart was SIGKILL of every node, etcd too, and a start of all in the same second.

| hosts | 75 | 300 | 1,200 on 100 machines | 1,200 on 10 |
| --- | --- | --- | --- | --- |
| 2,000 creations, s | 2.6 (from 1,500) | 4.4 to 5.6 | 28, then 8.5 to 14 | 12 to 208; given up |
| etcd's requests for each database, with the start | 5.5 | 7.5 | 14 | |
| extra elections for each | 0 | 0.17 | 0.21 | |
| restart: etcd's requests for each | 2.5 | 2.8 | 9.3 in 80 s | |
| etcd's CPU, s | 8 | 39 | 609 in 80 s | |
| elections for each database | 1.00 | 1.05 | 1.13 | |

At 75 and 300, the 500 tenants that had keys then read back right. **At 1,200 that check never ran,** since `status` never found all serving. About 115 and 135 s after the start, it counted 23,290 and 23,281.
It also missed 9 and 23 hosts then, which lead about 180 and 460, so 17.60 explains only a part. etcd used 7.6 of its 12 cores. That is 17.64, and its cause is not known.

## Bugs

This is how they showed. [Three loops](large-fleets.md) has their causes and fixes.

**17.60: `status` calls healthy nodes down.** With 1,200 hosts and 300 workers and no database, it found 785, 1,008 and 1,014 hosts up, and 38 to 145 workers. It spends 5.5 s of CPU on one thread, about 4 ms for each node, while each call's 2 s run.

| tried | hosts; workers found up |
| --- | --- |
| dial a silent node's lookouts only after ten turns of the loop, on the guess that those dials feed the backlog | 987 to 1,021; 99 to 110. No gain |
| `kHostsAtOnce` (32) for `kCallsAtOnce` (128) in `AskEach`, during 17.64 | 1,191 and 1,177; 293 and 279. Unchanged, by turns: 1,011 and 1,041; 103 and 133 |

The second is the lead to follow. It would make `status` slower when a zone is silent.

**17.61: a storm of handshakes.** With 120 hosts and 30 workers on four cores, creating slowed to 208 s for 2,000, and the next 2,000 had not ended after five minutes. No machine had idle time, and 58% of one's samples were in libcrypto.
Hosts logged that their peers were away, and in-sync sets shrank and grew. The guess is that a link that times out is dialled again, which costs more CPU than keeping it. The simulation has no cost for a handshake.

**17.62: `status` says that the catalog lacks databases** that were created between its listing and its questions to the hosts. It said so of 286, and advised a rebuild if the catalog was lost. It should read those records again.

**17.63: `db create` is refused just after a cluster's first start,** with "the cluster has 0 that can take one", though `host list` has them all. A second later it works.

**16.170** is milder on separate machines: about 10 s for 2,000, and not 102. The command dials every host, which at 4 ms each would be half of that.
