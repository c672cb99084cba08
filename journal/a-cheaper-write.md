# A cheaper write

**The problem.** Flat out, the writing mix ran at 0.85 of Valkey with three synced copies. The aim was 2. Each host's one loop is the limit.
The fixes of losses had cost a little more: 0.6 did 39.8, 39.5 and 37.5 thousand a second, and 7666e2e8 did 35.2, 36.9 and 39.6, alternately, on a quiet 32-core machine. That is 0.94.

**The aim is missed.** On a quiet machine the changes here gain both mixes about a twelfth. None alters a format, joins writes or skips a check.

## Where the loops' time went

The three hosts' loops at 7666e2e8, under the mix of `flat-out-writes` on tmpfs, from `perf record -e cpu-clock --call-graph dwarf`. The machine was a busy Xeon VM, and a request took 55 to 95 us, depending on its neighbours.

| | % | for each request |
| --- | --- | --- |
| the engine, tables and collections | 21 | |
| sessions | 16 | 9 KB in eleven frames that live across the commit |
| replication | 12 | |
| sends and receives | 7 | 0.20 and 0.14 calls |
| waiting for desks to leave | 7 | |
| framing and checksums of messages | 5 | |
| waking threads | 4 | 0.17 futex calls |
| files; routing; the log | 4 each | |
| the look at a client's socket | 1.4 | one `poll` |

No function had 3%. **Trivial ones were slow:** taking a frame off a stack had 2.4%, and resuming `RunWithRoom` 0.9%. A host has 330 requests in flight, which is 3 MB of frames, so each line had left the cache by the time of its commit.

Three guesses were wrong.

- **`ReadUrgentEvents` is not the tenth that 0.6's last fixes cost.** The loops call `poll` 0.98 times for each `SET`, which is the look at its client. So with desks open, hardly any turn is full.
- **Hashing a write's keys** for [late writes](an-end-is-an-end.md) is not the 6%. No function of the order of writes has 0.3%.
- **Instructions are a poor guide.** Callgrind slows the hosts until each message has one entry, so it counts what a turn costs: 84,000 for a `SET`, and 77,000 to 112,000 afterwards, by how busy the machine was.

The two earlier losses were not bisected.

## What each change gains

Most are too small to time singly. So these are the shares of the loops' samples in the functions that each changed, before and after, from one profile each. "After" is of a smaller whole.

| change | before, % | after |
| --- | --- | --- |
| The slow log is a ring, and is worded when it is read. In an overload every batch is slow | 2.4 | 1.0 |
| Recent writes fade once a millisecond, and not by an `exp` for each entry | 1.4 | 0.3 |
| One footer for a batch in flight, and two frames for three | 2.7 | 0.7 |
| Messages and records are put together in [spare buffers](../src/base/spare_buffers.h). Page faults for each request went from 0.60 to 0.37, but other runs had 0.4 to 0.7 | 4.9 | 3.7 |
| The latest entries and results are found from the end | 1.3 | 1.2 |
| A write waits for its commit first, and so wakes once | 0.7 | 0.5 |
| Short input is hashed inline | 2.7 | 2.8, so nothing that shows |
| A step's arguments and an entry's writes take one allocation each | 3.0 in the allocator | 2.9, likewise |
| [Prefetching](../src/base/prefetch.h) frames and connections | see below | |

**Prefetching.** Each task notes the frames that it takes. While one runs, the loop fetches those of the next in line, and the next but one's list of them. So a request's misses overlap, where they came one after another.
It costs 136 bytes for each task, and `RunReady` went from 0.5% to 1.9.

These ran in turn on the busy machine, on tmpfs. They are thousands a second, and then the three loops' microseconds for each request.

| | the mix | | `SET` | |
| --- | --- | --- | --- | --- |
| 7666e2e8 | 44.3, 51.1, 39.7 | 63, 56, 68 | 70.2, 53.5, 77.3 | 31, 32, 26 |
| all but prefetching (e8a94ecb) | 44.0, 37.1, 46.2 | 64, 53, 55 | 78.6, 54.2, 67.7 | 27, 27, 29 |
| all (cea0bd2a) | 49.0, 45.6, 54.9 | 56, 57, 52 | 83.1, 77.6, 82.3 | 27, 25, 26 |

The ranges overlap, so prefetching's own gain is likely, and not shown. Two earlier pairs gave the whole 1.19 and 1.23 for the mix, and 0.97 and 1.12 for `SET`.
On the 32-core machine, in the table further down, it was 1.20, 1.06 and 1.12 for the mix, and 1.14, 1.11 and 1.04 for `SET`. The loops took 0.82 to 0.89 of the time in all six. All of these are release builds.

**On a quiet 32-core EPYC,** three release builds ran in turn, with `--window 42`. The last two are 60888a43, which also has the other changes of that time. These are thousands a second.

| | the writing mix | the reading mix |
| --- | --- | --- |
| 7666e2e8 | 40.5, 38.3, 42.6 | 110, 107, 113 |
| all but prefetching | 41.5, 48.1, 37.3 | 116, 119, 103 |
| all | 42.8, 43.8, 44.7 | 113, 118, 120 |

The whole gains 1.08 on each, and no run of it is as slow as the best before. So the reading mix is not worse, as it had seemed to be on the busy machine. Prefetching's own gain, 1.05 and 1.02, is again within the noise.

## What it costs elsewhere

These pairs ran on the busy machine, and would not show a change of a tenth.

| | 7666e2e8 | after |
| --- | --- | --- |
| a quiet tenant's write p99 beside a flood, ms | 7.8, 7.8, 12.4 | 8.5, 8.5, 9.2 |
| its read p99 | 8.6, 7.4, 10.6 | 7.9, 7.7, 7.3 |
| hosts 3 ms apart: a lone `SET`, ms | 3.85, 3.92, 4.00 | 3.78, 3.86, 3.84 |
| there, thousands of `SET`s | 25.4, 21.3, 19.9 | 27.7, 21.3, 21.2 |
| `SET`s in pipelines of 16, thousands | 378, 479, 421, 450, 311, 299, 231 | 428, 418, 425, 367, 415, 252, 294 |
| `GET`s | 52, 125, 87, 222, 68, 108, 82 | 63, 127, 109, 279, 82, 76, 71 |
| the reading mix, in turn | 68, 70, 50, 82, 55, 68, 27 | 40, 48, 56, 80, 52, 47, 29 |
| the same, both at once on four cores each | 54, 39, 63, 58, 59 | 56, 63, 47, 62, 67 |

The reading mix looked worse in turn, and not side by side. It has not been timed on a quiet machine.
A thread that sends or logs may keep 2 MiB of spare buffers.

## What lost

| | the writing mix | why it is not kept |
| --- | --- | --- |
| Huge pages from the allocator | 1.17, 1.06, 1.05, 1.03 | It [doubles a host's memory](tracing-the-tail.md) |
| A thread that collapses the dense parts of the heap into huge pages, each second | 0.96, 1.16 | The allocator splits them again as fast. That took a quarter of a core, and up to 19 ms for one page |
| The log's batches grow by powers of two; 8 MiB of spare buffers | No fewer page faults | Large values take the freed blocks, and a flush has those unmapped |

The collapsing is in [a patch](a-cheaper-write-huge-pages.patch) for cea0bd2a. [Another](a-cheaper-write-turns.patch) has four changes to the turn, chosen by the bits of `X_TRY`.
These ran in turn on a 32-core machine whose own host was short of processors, less so as time passed. Each column is one round, in thousands a second.

| | `SET` | | | the mix | | |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6 | 19.5 | 33.4 | 37.5 | 14.6 | 25.9 | 32.0 |
| 7666e2e8 | 22.8 | 30.9 | 39.0 | 14.8 | 23.2 | 30.1 |
| cea0bd2a | 26.1 | 34.4 | 40.7 | 17.8 | 24.6 | 33.6 |
| 1: commits, acknowledgements and replies go out before the desks' input is run | 22.4 | 33.5 | 41.3 | 19.7 | 29.9 | 33.3 |
| 2: threads are woken once the doors are open | 25.8 | 36.4 | 41.9 | 27.5 | 30.5 | 32.9 |
| 4: so are all of a turn's bytes sent to a peer, in one call | 34.9 | 36.1 | 40.4 | 25.6 | 30.8 | 32.5 |
| 8: a turn runs the desks' input for only 150 us | 34.8 | 40.6 | 42.9 | 23.7 | 30.7 | 35.1 |
| 1, 2 and 4 | 32.1 | 37.8 | 41.5 | 29.4 | 31.3 | 34.9 |

Only the last round was nearly undisturbed, and there none gains 6%.

Two more were weighed and not built. [Rounds](rounds.md) gained nothing clear with 64 tenants, the mix has 60, and they bypassed the checks of a lone write.
One `poll` for all of a desk's note would save 1%, but would move the look at a client away from the write's place in the order.

## What stands in the way

- **The profile is flat.** On the 32-core machine, which is an EPYC, the kernel now has a third of the loops' time: 13% in sends, 5% in waking threads and 4% in receives. Fewer calls gained nothing, as row 4 shows. Nothing else has 2.5%.
- **Eight cores could not reach the aim even with more loops.** Twice Valkey is about 110,000 a second, which allows 73 us for a request, in all threads of all nodes. It takes 100 at the best.
- **On that disk, plain `SET`s wait for syncs.** With 256 connections the three loops were 40% busy, and the median write took 6 ms.

A thread that did the peers' sockets and checksums would take up to a fifth off the loop, and add a hop to each write. [Shards](shards.md) give more for the same cores.
