# Logging patches, not pages

**The problem.** Every write to a collection logged a whole page at each level of its tree, and every `APPEND` its whole value.
With 100-byte members a `ZADD` logged 2,100 bytes, and an `APPEND` to 100 KB took over 300 us of the loop.
The targets were about 5 us and twice the command's own bytes.

**The decision.** From format 4 a write may be a [patch](../docs/formats/writes.md#patches): splices of bytes, against the key's last value. The engine knows nothing of pages, so one mechanism serves heads, pages and strings.
The first change after a flush is logged whole. The memtable applies patches in place.

**The result.** The bytes fell by 3 to 8 times for all but large sets, and `APPEND` is 30 times cheaper. The time of collections fell far less, and misses its target.

## Figures

Three hosts shared three cores, and one led four databases, with its loop on a core of its own. 64 connections sent pipelines of 16, with the data of `make bench BENCH=wide`: 100-byte members, in memory, no TLS, every answer checked.
Time is the processor time of the primary's loop for each command, the kernel's included. Old and new alternated three times. The machine was very busy, so the same program varied by half between runs. The peers were not timed.

| | old, us | new, us | old, bytes | new, bytes |
| --- | --- | --- | --- | --- |
| `SET`, for scale | 2.6 to 3.4 | 2.8 to 3.6 | 127 | 127 |
| `ZADD`, 1,000 keys | 14.4 to 16.4 | 8.3 to 11.5 | 2,120 | 425 |
| `ZADD`, one key | 17.2 to 20.9 | 10.2 to 14.3 | 2,930 | 470 |
| `XADD` | 9.6 to 13.1 | 7.9 to 13.8 | 1,230 | 330 |
| `LPUSH` | 6.2 to 8.6 | 6.1 to 7.2 | 565 | 170 |
| `HSET`, of 10 fields | 5.9 to 7.1 | 4.6 to 5.6 | 1,122 | 140 |
| `SADD`, to large sets | 4.9 | 4.4 to 5.0 | 160 | 160 |
| `XADD` and `XREADGROUP` | 23 to 30 | 24 to 27 | 1,090 | 300 |
| `APPEND` to 100 KB | 313 to 379 | 10.5 to 12.1 | 100,500 | 360 to 640 |

Those commands have about 150 bytes of their own. A `ZADD` logs its member twice, in the index and in a leaf, and a third time on average as leaves split. `XREADGROUP` still ended a pipeline in these runs, and most of its time was that.

## The roofline

| a `ZADD` to a tree of three levels needs | us |
| --- | --- |
| what a `SET` does: parsing, the log, replication | 3 |
| three more lookups, each three misses of the CPU's cache in a row, at 0.1 us | 0.9 |
| going through three pages, and moving half of one | 0.5 |
| in all | about 4.5 |

It takes twice that. In the last profile, `FamilyKeys::Find` waited for memory for 22% of the time, the kernel took 19% and the allocator 5%. No other function took 4%.
What is left is spread thin: each page is hashed and looked up again to be patched and to be applied, and a pipeline that comes back to a key copies its pages once.
The next step would be to overlap the misses of a pipeline's commands, which run one after another.

## What each change gains by itself

These runs were on a busier machine still, two or three of each.

| change | `ZADD` before, us | after | notes |
| --- | --- | --- | --- |
| Patches | 29, 30 | 20, 29 | 2,080 bytes became 537. `APPEND` went from 435 us to 14 |
| A command's pages and keys use the memory of coroutines' frames; no coroutine to pace or to reach a loaded page | 24, 26 | 23, 26 | Within the noise. The allocator's share fell from 11% to 5%, and decoding's from 3% to 1% |
| Prefetch all of a value's lines before comparing its key | 23, 26 | 16, 18 | |
| Inner pages of up to 2 KiB while they have 16 keys or fewer, and never over 48 children | 13.2 to 15.4 | 9.1 to 14.4 | 538 bytes became 498. `LPUSH` gained an eighth |
| The same for a sorted set's leaves | 9.1 to 14.4 | 11.9 to 12.0 | 426 bytes. On one key, 14.6 to 18.2 us became 13.5 to 14.7 |

## Options that lost

| option | why |
| --- | --- |
| Leaves of 2 KiB for lists and streams too | Measured: no quicker, and an `LPUSH` logged 274 bytes, not 170 |
| Keep pages decoded in the memtable, and log (page, slot, item) | Not built. Decoding was 6% of a `ZADD`. Views, flushes and replay would all have had to know of trees, and strings would have needed something else |
| Patches against values in files | Not built. A replay would read files, and a slice that has taken in unflushed writes already holds the result, so a patch could be applied twice |
| Compare old and new values as they are logged | Not built. It still copies and compares all of a 10 MB bitmap for each bit |

**The wrong guess** was that the time went with the bytes: on decoding, encoding and logging pages. Most of it was waiting for memory, once for each level.

## Why it is safe

- **Once only.** A base is in the active memtable or in the transaction's own writes, so a replay from any flush's edge rebuilds it, whatever the files hold. If a flush begins between a patch and its entry, the patch is logged whole.
- **The right base.** The command hands over the very bytes that it read, and still holds. `Attempt::Patch` refuses unless they are the key's present value. A patch also names its base's size, and the primary asserts that it fits.
- **One moment.** A buffer is changed in place only if nobody else holds it. Values, excerpts and listings hold theirs. A transaction patches copies, so there is nothing to roll back.
- **Purges.** A patch holds no byte that it drops. Its base leaves the log at the same flush as it does.

`Patch*` in `engine_test` and `Costs` in `host_test` check these. In the simulation, a bystander adds up small changes to a string and a sorted set.

## What it costs

- A patched value is in memory twice until the flush: in the log, and in its buffer.
- So values that are changed in turn, and come to over about half a memtable, are mostly logged whole, as before. Only storing a string in pieces would mend that.
- The first patch of a value copies it in one turn of the loop, which may be 16 MiB. So does each one that finds it held.
- `BITFIELD` logs a patch, but still copies its value.
