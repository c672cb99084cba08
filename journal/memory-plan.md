# One limit on a host's memory

Each part of a host had a limit of its own, and nothing owned the sum. The defaults allowed 1.3 GiB on a host of 1, and a follower could only ask for a flush. [The manual](../docs/deploying.md#memory) has today's parts.

*A host has one limit, every allowance is a part of it, and followers push back.*

## What was chosen

| question | options | why |
| --- | --- | --- |
| How much to plan | three quarters; **seven eighths** | Three quarters would have cut the defaults of large hosts, which were never in danger. From about 16 GiB they are as before |
| Settings that are too large | trim them; **trim the other parts, then refuse** | Whatever 0.6's manual allowed still starts, with `memory` and `cache` as given |
| Shards | smaller parts for requests; **one shard for each GiB at most** | A part under 256 MiB can't hold the largest request. [Nor can 256 MiB, for some commands](bugs/32.200-what-the-memory-plan-missed.md) |
| How a follower tells | a flag in `Condition`; **its fullness, in a message of its own** | A flag waits up to 0.3 s for a heartbeat, and stops quiet tenants too. With the figures, a primary goes by the rule for [its own memory](bugs/30.90-a-share-that-rose-with-the-writes.md) |
| What no part counts | plan for the worst; **watch the process** | Connections alone could be 2 GiB. From three quarters of the limit the cache shrinks, and then the room for writes |

## What was seen

One of three hosts had a cgroup of 1 GiB and the default settings. The other two were large. The machine and its disk were very busy. Each figure is one run's peak of anonymous memory, in MiB, over 15 to 30 s.

| load | that host | before | with the plan and pushback | with all changes |
| --- | --- | --- | --- | --- |
| 24 tenants `SET` 15 MB | leads | killed | 461 | |
| the same | only follows | killed | 402, 557 | 411 |
| 96 tenants make bitmaps of 12.5 MB | leads a third | killed | 645 | 711 |
| the same | only follows | | 854 | 320 |
| 24 tenants read, and write 1 KB to 8 MB | leads | 891 | 551 | |
| the same, with the archive and 7,800 idle clients, for 50 s | leads | | 750 | |
| 24 tenants `MSET` 16 KB | leads | | 670, 826 | 435 |

With 4 GiB, 96 tenants that `SET` 15 MB took it to 1,248 as it led, and 1,160 as it followed.

## Three wrong guesses

**That a follower's word is enough.** It can tell only of what it has. Large writes go to it in parts, at the pace of the disks, so 96 databases had each logged one before it knew. A small host now gives its limit as a link begins, and a primary holds back at most half of that.

**That only jobs on large values take memory.** The load that first showed 17.120 still came to 826 MiB, with the cache given up. 24 merges had begun together, and each held about 20 MiB. Below 4 GiB, every job with over 1 MiB of input now claims up to 16 MiB, so a host with 1 GiB runs three large merges and three rewrites at a time. That load wrote no less for it.

**That `memory` is only memory.** The log's limit on the disk was four times `memory`, and fell with the default. `MSET`s of 16 KB by 24 tenants, with all data in `/dev/shm`, three runs of 5 s on eight quiet cores:

| | `memory`, log (MiB) | MB a second | a neighbour's p99 (s) |
| --- | --- | --- | --- |
| before | 128, 512 | 143 to 146 | 0.34 to 0.36 |
| after | 66, 264 | 72 to 78 | 0.79 to 1.0 |
| **after, with the log as it was** | 66, 528 | 113 to 139 | 0.12 to 0.16 |

## The cost

On large hosts the same load ran at 308 to 314 MB a second before, and 309 to 316 after. The neighbour's p99 was 62 to 106 ms, and then 79 to 95. Small writes were not timed.

A host with 1 GiB has half the cache that it had, and half the room for requests. It slows the writers of all that it follows, however large their own hosts are.

## What is not bounded

- Each primary's host may hold back half of a follower's limit, so enough hosts that begin large writes at one moment can still overfill it.
- [A follower's catch-up, and scans of long keys](bugs/32.200-what-the-memory-plan-missed.md).
- From 4 GiB, only the pool's slots bound the jobs on small values.
- Until format 7, no follower pushes back.
- Sockets' buffers, which cgroup v2 counts and these runs' v1 did not, have only the last eighth.
