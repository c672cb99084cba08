# Routing to partitions

[Partitions](partitions.md) existed, but no tenant could reach them. A host had to send each command to the right primary by a map that may be old,
while a split fails no request and runs none twice. An ordinary database had to stay as fast, and may turn into a partitioned one under open connections.

## Only a partition's own refusal allows a resend

A partition does nothing for a step that is not its own, and says so in the batch's footer. The host cuts that reply off, asks for a newer map, and sends the step again for up to 5 s.
So the map, and the host's guess at a command's key, can be wrong at no cost but time. An ordinary database's host need only test that flag.

`KEYS` or `FLUSHDB` names no key, so a partition could not tell that it has been split since the host last looked.

| option | flaw |
| --- | --- |
| Run it, return the slots that it covered, and start again if some are missing | `FLUSHDB` runs twice on some slots, and deletes a write that came between |
| **Send the number of slots that the host expects, and do nothing if it is wrong** | It relies on partitions only ever shrinking. Merging them would need the set itself |

A batch that gives no number expects all slots, which is what a host with an ordinary database's record sends.

## Pipelines

Each partition's steps go as one batch, side by side, and replies that come early wait. A step that needs more memory, or meets a split or a quota, waits until it is first, and then goes as a single
command does. So there is one copy of those rules.

A step with no key holds up the others. A script with no declared key may touch any slot. And in `SET k v`, `PUBLISH changed k`, a subscriber must not read the old value.

Pipelines of 256, half of them writes, through one of six hosts:

| | CPU of all hosts for each command | `db show` | `db purge` | `db backup` |
| --- | --- | --- | --- | --- |
| ordinary | 4.4 µs | 0.07 s | 2.6 s | 0.34 s |
| 20 partitions | 8.8 µs | 0.10 s | 2.7 s | 0.29 s |
| 200 partitions | 20.6 µs | 0.41 s | 3.6 s | 0.77 s |

At 200, a partition gets one or two commands of each pipeline, so the cost is that of a forwarded batch. It can't rise much further.

## SCAN

| option | cost |
| --- | --- |
| Walk the partitions in turn | Keys lose their order. A cursor needs a stack of slots and keys to survive splits. A narrow `MATCH` takes a page for each partition |
| **Ask all for each page, and end the page where the first of them stopped** | Keys past that point are read again. Each is asked for up to 16 at least, so by estimate that is about half. It needs every partition to be up |

A cursor is then just a key, as in an ordinary database, and means the same after a split.

The primary keeps each cursor, so that any host can use it. Moving it there and nowhere else would have broken scans that outlast a failover today, so the client's host keeps a copy too.
The primary draws the number. If the host drew it, a read that is sent twice could leave two different keys under one number.

That was not enough: [balancing moves the primary](bugs/16.122-a-cursor-lost-in-a-move.md) just after a split.

## Scripts and messages

`EVAL` stores its script only where it ran, and ioredis then sends `EVALSHA` for any key. Storing it everywhere would make each `EVAL` a write to all partitions.
So a partition that lacks a script says so, and the host looks in the others and copies it.

Subscribers are registered in the first partition. For `PUBLISH` in another partition's script or block:

| option | flaw |
| --- | --- |
| Refuse it | Job queues and lock libraries publish from scripts and blocks |
| Listen to every partition | One client's messages can pass each other with no fault at all. A subscription is a write to each partition |
| **The host publishes it after the commit, and before the reply** | A fault between the two loses the message, with `outcome unknown` or no reply. A script's `PUBLISH` returns 0 |

An [outbox](what-a-partition-hands-on.md) has since replaced that.

Shard channels go through the first partition too. So they outlast splits with no code, and don't scale.

## Cluster clients

A host sends `MOVED` only to one that has just said that it leads. Otherwise it forwards, so a failover costs no error and two hosts never point at each other.
It also forwards while a connection watches keys: after `MOVED`, the client would run its transaction on another connection, unguarded.

These clients ask every shard for `SCAN` and `DBSIZE`, so each host answers for the partitions that it leads. The first version let a client with an old map miss whole partitions,
and here primaries move with the load. So a scan also covers what its host led when the connection was made. A map that is older than its connections can still miss keys, as in Redis.

`CLUSTER NODES` now answers for an ordinary database. A library that probes with it may take that for a cluster. None in our tests does.

## What it costs and gains

An ordinary database, in instructions for each request under Callgrind, with one host and 16 connections. The second column has all changes since a1dbe72, not routing alone.

| | a1dbe72 | with routing |
| --- | --- | --- |
| `SET`, pipelines of 16 | 7,967 | 7,366 |
| `GET`, pipelines of 16 | 6,700 | 6,661 |
| `GET`, one at a time | 34,314 | 36,642 |

About 2,000 of the last difference is `SLOWLOG`, which only Callgrind's slowness brings into play. Timing the two could show nothing: runs differed by up to 60% among themselves.

`make bench BENCH=partitions` gave the table of pipelines, from one run, and this one, from three. **The machine had three times more work than cores.** The data was in memory, and clients used no TLS.

| `SET`s, pipelines of 16 | a second | for each CPU-second of the busiest host | that, over one primary |
| --- | --- | --- | --- |
| 1 primary, 3 hosts | 137,000 | 181,000 | |
| 8 primaries, 24 hosts | 559,000 | 971,000 | 5.4 (4.3 to 6.1) |
| 8 primaries, 8 hosts | 641,000 | 862,000 | 4.6 (3.7 to 4.8) |

The target is 6.4, and these runs miss it. On 8 hosts it is out of reach: each also follows two others, and the primary does only 5.5 of a write's 10.3 µs, which gives about 4.3.
On 24 the limit is 8. There a write cost a third more CPU than on 3 hosts. The likely cause is that the clients had too little CPU to keep 24 hosts busy, so rounds were smaller. It needs a quiet machine.

While a database was split in four at 5,000 requests a second, none failed. In three runs the slowest write took 64 to 109 ms with 16 MiB, and 92 to 208 ms with 512 MiB. The target is 300 ms.

## On a machine that ran nothing else

Three runs of 5731603, on 32 cores and one disk. The VM's own host was busy in the third, and a little in the second.

| each run | 1 primary | 8 on 24 hosts | 8 on 8 hosts |
| --- | --- | --- | --- |
| thousands of `SET`s a second | 225, 215, 106 | 722, 712, 350 | 659, 730, 458 |
| thousands for each CPU-second of the busiest host | 236, 228, 111 | 978, 943, 526 | 686, 803, 509 |
| all hosts' CPU for each (µs) | 7.5, 8.2, 15.1 | 12.4, 12.5, 22.0 | 9.3, 8.6, 13.2 |

So other work on the machine was not why 6.4 was missed. On 24 hosts a write costs about half as much CPU again, and the busiest host works only three quarters of the time.
The shared disk and the clients' 8 cores are suspects. Neither was profiled.

The slowest write in a split took 46, 43 and 71 ms with 16 MiB, and 82, 116 and 147 ms with 512 MiB.
