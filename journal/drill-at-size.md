# The drill at growing sizes

The question: which costs grow faster than the fleet, on the way to 1,200 hosts and 300,000 databases on one machine?

**Creating databases does, so steeply that the goal was not reached.** Only one run of six ended: 75 hosts with 18,750 databases. It lost nothing and gave no wrong answer.
So a restart and a lost zone were timed at one size, and their growth is unknown.

## The setting

    python3 -m tools.drill.fleet.sizes 75 18750 --limit 200

The program is that of 4bb315e4, on an otherwise idle VM with 32 cores and 128 GiB. Each size ran once.

- Data and the archive's folder are on tmpfs, so a sync costs nothing. A power loss is SIGKILL, which drops no unsynced write.
- There are five zones of six loopback addresses, a worker for every four hosts, and **one** etcd member. Only etcd's links have TLS.
- **Every thread pool was capped at 2,** in `ThreadPool`'s constructor, and `NEAP_CORES` was 1. See 16.171.
- It is the short course: an interval of an hour, and an outage of a second. It checks answers, and no purge. The mix has a fixed 3,000 requests a second, and not 70% of the sustained rate.

## The runs

| run | hosts | databases | archive | 2,000 creations | outcome |
| --- | --- | --- | --- | --- | --- |
| 1 | 75 | 18,750 | on | 1.6 s | passed, in 114 s |
| 2 | 300 | 75,000 | on | 7.9 s | created in 295 s; cut off at 400 s, while filling |
| 3 | 1,200 | 24,000 | on | over 24 s | cut off at 330 s, while creating |
| 4 | 300 | 18,750 | on | 7.8 to 9.0 s | created, filled and split. Then the drill itself crashed: 16.174 |
| 5 | 1,200 | 24,000 | off | **102 s** | cut off at 220 s, in the second `db create` |
| 6 | 300 | 75,000 | off | 7.0 to 8.5 s | cut off at 220 s, while creating |

Run 1 by stage. Pairs are the median host and the highest.

| | create | fill | calm | restart | zone lost | zone back |
| --- | --- | --- | --- | --- | --- | --- |
| seconds | 15.1 | 29.3 | 18.1 | 10.7 | 5.0 | 5.1 |
| a host's cores | 0.08; 0.16 | 0.08; 0.11 | 0.16; 0.30 | 0.22; 0.43 | 0.26; 0.49 | 0.12; 0.23 |
| its heap, MiB | 14; 28 | 37; 54 | 50; 83 | 45; 75 | 51; 79 | 49; 80 |
| its sockets | 62; 229 | 103; 297 | 250; 495 | 331; 426 | 274; 375 | 216; 330 |
| the controller's cores | 0.16 | 0.11 | 0.30 | 0.43 | 0.49 | 0.22 |
| etcd's cores | 9.1 | 2.0 | 1.9 | 5.1 | 6.9 | 3.0 |
| its requests a second | 4,462 | 1,021 | 1,603 | 1,987 | 4,176 | 596 |
| the archive's requests a second | 6,935 | 2,228 | 13,249 | 18,417 | 5,611 | 156 |

Every tenant had served 4.9 s after the zone was lost, which includes the time to visit them all. Three requests of the mix failed then, and its longest wait was 0.44 s.
Six histories were linearizable, every key read back right, and so did the largest tenant after a rewind from the archive.

| | 75 hosts | 300 | 300 | 1,200 |
| --- | --- | --- | --- | --- |
| databases | 18,750 | 18,750 | 75,000 | |
| first start, s | 0.9 | 3.5 | 1.7 | 6.3 |
| an empty host's heap; etcd's, MiB | 4; 104 | 5; 336 | 5; 183 | 5; 645 to 670 |
| creating: seconds | 15 | 78 | 295 | |
| etcd's requests for each database | 3.6 | 17 | 16 | |
| elections after the first, for each | 0 | 0.23 | 0.22 | |
| the archive's requests for each | 5.6 | 7.0 | 12.6 | |
| then the median host's heap; the controller's, MiB | 14; 28 | 8; 26 | 14; 95 | |
| the median host's sockets; the most | 62; 229 | 50; 746 | 49; 793 | |
| filling, s | 29 | 39 | | |

The median host's heap and sockets do not grow with the fleet. Memory was never the limit: 1,500 nodes with few databases took 15 GiB.

## Findings

None of the fixes below has been tried.

### 16.170: creating many databases slows as hosts are added

Four times the hosts take five times as long, and 16 times take 64 times. Neither the archive nor the number of databases matters: compare runs 2, 4 and 6.
[The drill of version 0.1](drill-of-0.1.md) created 24,200 on 1,200 hosts in 27 s. But it had three etcd members on machines of their own, so this does not prove a regression.

Measured: etcd takes about 4,200 requests a second at 75 hosts and at 300, while over half of the machine is idle and TCP resends almost nothing.
At 300, each database costs five times the requests, and there is an extra election for every four or five.

The likely cause, **from reading the code**, is that a slow etcd is sent more work:

1. `Creation::Run` adds every record before it awaits any. `Etcd::SendWhileWaiting` batches only within a host, so with more hosts the first elections arrive as more, smaller requests.
2. In `Replica::Campaign`, the followers of a new database wait 1 s for its primary, and then contest. That adds swaps.
3. `Replica::Vet` spends the epoch if `Incarnation::Confirm` is false, which it also is when the read merely timed out. That takes another election.
4. A call that takes 4 s closes the host's idle lines, in `EtcdGateway::Call`. Each new one costs a TLS handshake and a read.

The extra elections fit that, but do not explain all 17 requests. The cap on threads has not been ruled out.

Proposed: add and await each database in one task, so that only 256 are unborn at once. Have `Vet` repeat a read that failed. Let followers wait while the wanted primary's link is up.
Step 3 applies to every election, so **a restart or a lost zone at 1,200 hosts may suffer too.** Time those first, then count etcd's requests by method, and run 0.3 alike.

### 16.171: a host keeps every thread that it has ever needed

A host of the rehearsal had 60 threads on four cores. `ThreadPool::Submit` adds one for each waiting job, and `Serve` never ends an idle one. The pools for names and removals allow 16 each, and others go by the machine's cores, whatever `--cores` says.
With 32,768 process ids that allows about 500 hosts on a machine. Real machines with one host don't mind. Proposed: end a thread that has been idle for some seconds, and size pools by `--cores`.

### 16.172: the controller's costs are those of the whole fleet

Its heap was 14 MiB over the median host's with 18,750 databases, and 81 MiB with 75,000. That extrapolates to about 330 MiB at 300,000.
The host with most sockets, presumably the controller, had about three for each host. That is linear, but falls on one host, which also serves tenants.

`Steward` follows every record and pings every host. `Janitor::SweepUntended` also lists the whole catalog, and asks each host for all of its holdings, every hundredth of `--keep`: 36 s here, and an hour by default.
Proposed: give the janitor the steward's map, and give the controller fewer replicas in a large fleet.

### 16.173: a restart costs the archive about 11 requests for each database

They came at 18,000 a second from 75 hosts. Some are for the writes that the drill makes to every tenant. But `Writer::SweepIsDue` is also true for each new primary, so even an idle database is listed at once.
Only each host's own concurrency limits that, and a real store may throttle the sum. Proposed: spread the first sweeps of databases with nothing to ship over a hundredth of `--keep`.

### 16.174: the drill crashed on a database with no size

`db list` gives null for the bytes of one that it could not measure, and `stay_calm` added them up. It now lists again until all have a size. [The drill on many machines](many-machines.md) ran with that change.

## The rehearsals

These had 8 or 10 hosts on four cores of a busy machine, with no cap on threads. The first three ran the whole course, on a disk.

| run | outcome |
| --- | --- |
| 1 | The check of phases failed, and was wrong: a tenant gains the family `(members)` with its first collection, after the phases were noted. No phase had changed. New families are now noted before the power is cut, and all must still be equal at the end |
| 2 | Void: its nodes were removed by mistake before it ended |
| 3 | Every promise was kept |
| short, 1 | 485 wrong answers, and a history with foreign bytes. The clients of rehearsal 2 were still running, and wrote the same keys at the same addresses. The drill now stops its clients before it writes its record |
| short, 2 | Passed, with those clients gone |

In rehearsals 1 and 3, lateness in the second interval was 0.48 and 0.53. In the first, nearly all of it was in partitions that failed over again while catching up, which [restarts the bound](../docs/promises.md).
