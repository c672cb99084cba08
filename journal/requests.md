# What a request costs: SET and GET

Three of four GET cases and unpipelined SET missed their targets against Kvrocks. Before and after, alternating, three runs
each of `make bench BENCH='set get'` on an otherwise idle 32-vCPU VM. Ratios are to Kvrocks in the same run.

| | 533bd65 | ratio | 95f2c90 | ratio | target |
| --- | --- | --- | --- | --- | --- |
| GETs a CPU-second, all cached | 66,600 | 1.46 (1.44 to 1.83) | 80,800 | 1.73 (1.70 to 1.76) | 2, missed |
| the same, pipeline 16 | 426,000 | 3.10 (2.85 to 3.27) | 470,000 | 3.51 (3.41 to 3.65) | 2 |
| a cache of a tenth | 40,100 | 1.08 (1.02 to 1.16) | 62,600 | 1.72 (1.63 to 1.97) | 2, missed |
| the same, pipeline 16 | 111,000 | 1.42 (1.40 to 1.54) | 271,000 | 3.07 (2.92 to 3.52) | 2 |
| SETs a second, one database | 41,700 | 2.70 (2.49 to 3.03) | 45,900 | 3.11 (2.92 to 3.37) | 3 |
| the same, pipeline 16 | 366,000 | 12.3 (12.1 to 12.8) | 353,000 | 13.3 (13.1 to 13.5) | 10 |
| SETs a second, 24 databases | 47,200 | 3.20 (3.08 to 3.25) | 45,900 | 3.21 (2.82 to 3.37) | 3 |

The last two rows gained nothing. On an earlier VM the same old code gave 2.54 and 10.1 for one database, so SET's margin is
thin. A like comparison halfway, at 25a9c01, gave 2.70 (2.54 to 3.09). One of its runs had a p99 of 318 ms at 5,000 a second,
which did not recur and whose cause I don't know.

All other figures here are from a busy machine, with the builds taking turns. Differences under 5% are noise.

## 1. Each reply woke a thread

A quarter of a GET's CPU was `send` waking the client's thread: the loop read, ran and answered one socket at a time, and the
client fell asleep in between. To find the floor I wrote a server that only answers nil, and drove it with the same clients.

| a server that does nothing | us a request, five rounds |
| --- | --- |
| epoll, answering at once | 8.1 (6.5 to 9.3) |
| epoll, answering a turn's requests together | 7.3 (7.1 to 9.1) |
| the same, edge-triggered | 7.5 (6.6 to 8.7) |
| io_uring: multishot receives, one system call a turn | 8.1 (6.9 to 9.6) |

So system calls are not the cost, TCP is, and io_uring went no further. Kvrocks took 18.6 us then: half of that leaves 2 us
above the floor.

| a cached GET | us, seven rounds |
| --- | --- |
| as it was | 12.9 (11.2 to 14.7) |
| replies wait in a queue for the end of the turn (0a6d276, reverted) | 10.8 (9.7 to 14.0) |
| the loop reads every ready socket before it runs any task (d51077d) | 10.5 (8.9 to 11.6) |

The second needs no queue. Tasks run in order, so a turn's requests are all parsed, then all run, then all answered.
A reply now waits for the rest of its turn.

## 2. Most of a cached block was cold

With a cache of a tenth and pipeline 16, half of the time went on misses: LZ4 21%, reading the block about 20%, expanding its keys 9%.

| a cache of a tenth; us a GET, five rounds | no pipeline | pipeline 16 |
| --- | --- | --- |
| blocks | 16.5 (14.7 to 23.3) | 6.9 (6.1 to 9.3) |
| rows (c59e3cf) | 13.7 (13.2 to 16.3) | 4.1 (3.5 to 4.3) |
| and a miss picks out its entry, decompressing no further (b7ab32e) | 13.6 (11.5 to 15.6) | 3.7 (3.0 to 4.2) |

Rows are kept where their block would be, in its slot. So there is still [no table](block-cache.md), nothing to invalidate, and
rows leave memory with their run. I did not build a hash table of rows: closing a run would have to visit each of them.

Rows alone would make a reader in key order miss at every key, so a block that is missed twice in a short while is cached whole.
That reader pays two reads for a block, not one. A hit does not keep a block of many entries cached, or one hot key would pin it.
Uniform keys were not measured.

## 3. Cold coroutine frames

With rows in the heap, the allocator and first writes to frames were 14% of a GET: each of its 17 frames got a cold hole among
the rows. Frames are now reused last in, first out (6db269c), up to 2 MiB a thread. My first measurement said 1.5%, and I dropped
the idea. The profile disagreed, and a second gave 9% for that GET and 3% for a SET. The allocator's share fell from 8% to 3.5%.

Huge pages for the heap gave 3 to 7%. They were not kept: a fault may wait for the kernel to compact memory.

## Where a GET's time goes now

| no pipeline | kernel | finding the entry | the rest |
| --- | --- | --- | --- |
| all cached, before section 3 | 68%, of which waking the client about 17 | 15%, mostly misses in the CPU's cache | 17% |
| a cache of a tenth | 68% | 12% | 20% |

Reaching 2 needs another 14% of the whole, which is nearly half of what is not the kernel's.

## 4. A commit waited a turn to leave

The primary's loop was 75% busy, with about 27 writes in a group and a sync of 0.36 ms. It gathers entries in a callback at the
end of a turn. The channel's flush and the log's write, asked for from there, each waited for the end of the *next* turn, which
often had a group's replies to send first. Now a turn has a last step for such batches (56440e7).

Each sync was replaced by a sleep of 230 us here, to spare a shared disk. Medians of 25 paired rounds:

| | rate | p99 | CPU a SET |
| --- | --- | --- | --- |
| entries leave in their own turn | 1.08 | 1.00 | 1.01 |
| and replies wait until they have | 1.10 | 0.97 | 1.06 |
| and at most 16 replies in a turn (e4bc2ce, reverted) | 1.10 | 0.90 | 1.04 |
| or at most 8 | 1.06 | 1.01 | 1.14 |

Holding replies back only makes more and smaller groups. The loop is now about 88% busy, and 76% of that is the kernel's.

## 5. Values of 1 MiB

With files on tmpfs, writing 7.5 times as many took 9.2 times the CPU: 2.4 s for 200 and 22 s for 1,500, one run each. The kernel
had 83%, and writing files 36%. Only the larger load is merged, so it writes more for each value. Nothing was changed for it.
