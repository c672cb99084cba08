# Rewriting without moving values

## The problem

At full size and over TLS, the first release's rewrite was no bargain. With 1 KB values its worker was about as fast as RocksDB, all
nodes together used more CPU than three RocksDBs, and 3.2 to 4.1 bytes crossed the network for each byte stored. A profile of 27fa33d
showed why: TLS, TCP, the page cache and waking threads were three quarters of the hosts' CPU, and LZ4 a tenth of the worker's. The cost was
in moving bytes. Every value went to the worker, and the whole output then went to each backup.

The aims, with a tenth of the keys changed at random: a worker 4 times RocksDB's speed at 100 B, 7 times at 1 KB and 3.5 on JSON; all
nodes at 0.33 of three RocksDBs (0.5 at 1 KB); 0.5 and 0.3 bytes sent for each stored (JSON: 1.3 and 0.5); files within 1.1 of RocksDB's size.

## Layouts, in a model

The model is commit c65b3f5, "Try file layouts in a model of a whole rewrite": real files and TLS, about 240 MB, on a busy machine.
A cell is the worker's speed, all nodes' CPU, bytes sent and size, each against RocksDB's cheapest round.

| layout | plain 100 B | plain 1 KB | JSON 100 B | JSON 1 KB |
| --- | --- | --- | --- | --- |
| today's blocks, with the patch sent to all three | 2.4, 0.29, 1.42, 0.96 | 1.6, 0.62, 1.27, 1.00 | 1.1, 0.43, 4.24, 1.01 | 0.8, 0.72, 3.62, 1.02 |
| the same, fetching only touched blocks | 2.2, 0.29, 1.42, 0.96 | 2.0, 0.47, 1.08, 1.00 | 1.1, 0.46, 4.24, 1.01 | 0.8, 0.73, 3.43, 1.02 |
| values compressed in groups of four | 2.3, 0.25, 0.84, 1.01 | 3.3, 0.36, 0.57, 0.99 | 1.4, 0.42, 1.77, 1.68 | 1.4, 0.44, 1.53, 1.12 |
| LZ4 on each value | 6.1, 0.15, 0.35, 1.08 | 16, 0.21, 0.14, 1.00 | 4.5, 0.20, 0.37, 2.35 | 21, 0.17, 0.18, 1.36 |
| a live value as the dictionary | 2.8, 0.24, 0.93, 1.08 | 2.7, 0.40, 0.75, 1.00 | 2.5, 0.27, 1.20, 1.55 | 2.1, 0.29, 0.84, 1.09 |
| a symbol table alone | 5.9, 0.19, 0.27, 1.71 | 15, 0.38, 0.13, 1.94 | 4.9, 0.16, 1.16, 0.65 | 7.6, 0.16, 0.38, 0.61 |
| **symbols or LZ4, for each value** | 5.0, 0.18, 0.35, 1.08 | 10, 0.22, 0.18, 1.01 | 5.2, 0.15, 1.15, 0.64 | 8.1, 0.16, 0.43, 0.62 |

A random tenth touches nearly every block, so patching today's blocks can't help text. LZ4 on each value can't see what values share.
A trained dictionary was never built: it is used in parts, so nothing shows that its bytes belong to a live value. A symbol is used whole.

## Where the product departs from the model

**The guard.** A worker that sees no values can't give the output's checksum, and the model had nothing in its place: its replicas could
only agree with each other. Three ways were weighed:

- A checksum stored with each value adds 4 bytes to an entry of 66, and the size was already at 1.08.
- A host that assembles blocks from "entries i to j" can't pair a key with the wrong value. But it can still take the wrong run's
  version, and it would need the whole block builder.
- A digest of each value, made by the host as it reads and never stored. This is what is built. A block's checksum is *defined* as that
  of its skeleton, so the worker computes real checksums, and the guard is the check that every read makes anyway. It also made the
  model's 4 KiB frames needless: index pages, the root and the trailer did not change.

The price is that checking a block means parsing it. See below.

**Entries end to end, not in columns.** With columns the keys must come back in the patch, three times: about 0.51 bytes sent at 100 B
by arithmetic. End to end, a stretch of untouched entries is one copy and one respelt key: 0.33 measured.

**No witnesses.** The model stored where each symbol is first used, and read on when that value died. Here the primary, which parses the
output to check it, says which symbols it saw. The worker stops asking about those that were found, which is nearly all of them in the
first piece. A dead symbol costs the host one scan of the codes, and the worker nothing.

**Flushes used no symbols,** at first. A flush may span slices, and would have needed their tables. [That changed](#flushes-in-symbols).

**Backups pull the patch afterwards.** The plan was to stream it to all three in step. Keeping it in the primary's memory made it a few
lines in the fetcher, with the old fetch as the fallback from any byte on, and no change to the engine or to replication. It costs memory,
about a twentieth of the file for 100 B values and a fifth for JSON, and a rewrite has two phases rather than one.

## The next bottleneck: the page cache

With the network gone, the hosts' time was in the kernel. Reading a cold input through the page cache was a fifth of all samples, and
the rest was page faults on fresh buffers and writes of 256 KiB. Inputs are now read with `O_DIRECT` into huge pages that are used again,
a patch is applied where the disk can take it with no copy, and an idle host writes 2 MiB at a time. On a loaded machine the hosts' CPU
for 150 MB fell from 1.8 s to 0.8 s. The primary's output skips the cache only if its input was not in it, so a rewrite leaves reads as
warm as it found them.

## The first result

On a quiet VM of 32 cores, at full size and over TLS, old (2ea9431) and new (6f4b09c) alternately, three times each. A cell is old, then new.

| values | the worker's speed, over RocksDB's | all nodes' CPU, over three RocksDBs' | bytes sent | size |
| --- | --- | --- | --- | --- |
| plain 100 B | 1.77, 4.44 | 0.63, 0.25 | 3.34, 0.32 | 0.99, 1.09 |
| plain 1 KB | 1.12, 5.67 | 1.36, 0.38 | 3.18, 0.09 | 1.01, 1.02 |
| JSON 100 B | 1.33, 3.33 | 0.58, 0.22 | 4.11, 2.08 | 1.04, 0.81 |
| JSON 1 KB | 0.72, 3.37 | 1.19, 0.27 | 4.08, 1.83 | 1.02, 0.77 |
| 8 B | 3.37, 2.58 | 0.20, 0.24 | 4.13 | 0.82 |
| JSON under zstd | 1.38, 1.38 | 0.34, 0.33 | 4.11 | 0.97 |
| jobs of 100 KB | 1.74, 2.74 | 1.26, 0.87 | 3.48, 1.25 | 1.08 |

The aims for the worker were missed at 1 KB (7) and on JSON (3.5), and the worst run at 100 B was 3.93. The model had promised 10 at 1 KB. JSON's
bytes include the first rewrite, which codes every value; later ones sent 0.89 and 0.49 on a busy machine. With 8 B values the worker's own
CPU did not change (1.77 s), so that row's fall is RocksDB's rounds varying.

## Flushes in symbols

JSON missed its aims because a flush's text was packed: the worker fetched those values, spelt them, and sent them to all three replicas.
Two designs:

| 1 KB JSON, on a loaded machine | spelling 16 KiB | the worker's CPU for 190 MB | bytes sent |
| --- | --- | --- | --- |
| as it was | 57 µs | 0.38 to 0.42 s; 3.8 s the first time | 0.47; 4.4 the first time |
| a faster coder: a table for pairs of bytes, and chains only for longer symbols | 36 µs | not run | the same |
| and flushes spelt in their slice's symbols | 36 µs | 0.13 to 0.16 s, scaled from 115 MB | 0.15, the first time too |

Both are kept. A flush stores only the symbols that it used, so its table is a part of the slice's, and may have some that a rewrite has
just dropped from that. So tables need not be equal, only agree where both have a symbol, and an output starts from their union.

This moves work rather than only saving it: the primary now packs text at 36 µs a block where LZ4 took 19. The benchmark prints that
beside the rewrite's CPU. In return a flush is smaller, and its values never travel again, in merges either.

## Large steps for paced jobs

Every figure above is of idle hosts. The first run with busy ones showed a rewrite costing five times as much on the hosts, and three times on the worker.
Pacing had cut a job's messages to 256 KiB, and waking threads was most of the profile. But only the disk needs small pieces. So the worker now
deals in steps of 1.7 MB whatever the pace, or less if over 256 KiB would have to travel, and a host splits each into turns of its own.

| 150 MB of 1 KB values, paced, on a loaded machine | the worker's CPU | the hosts' |
| --- | --- | --- |
| a message for each piece | 0.22 and 0.25 s | 2.5 and 2.7 s |
| large steps | 0.09 and 0.10 s | 1.8 and 1.9 s |

What is left is 6,000 calls of the disk, each with a timer and two changes of thread. Larger pieces would cure that, and
[tenants would feel them](errands.md).

## The worker at 1 KB

The aim was 7 times RocksDB. The first result was 5.7; after the changes above, two runs on another VM gave 4.7 and 5.1, and three on a starved one 4.0 to 4.7.
A job of 690 MB took 0.4, 0.31 and 0.5 s on those, so the machine moves the ratio more than any change did. Old and new side by side cost the same. The profile is flat:

| the kernel: waking threads, and TCP | TLS | the allocator | expanding keys | encoding | `memmove` | XXH3 | merging, filters and the rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20% | 7% | 7% | 7% | 6% | 5% | 2% | 46%, none over 3% |

| tried | the worker's CPU for 200 MB | kept |
| --- | --- | --- |
| windows by the square root of a run's size, so a quarter fewer stops; one allocation less for each block | 0.09 to 0.12 s, from 0.10 to 0.11 | yes: paced jobs need the windows |
| steps on the worker's loop, with no change of thread | 0.088 s against 0.084, the medians of 15 rounds side by side | no |

What remains is for each block, and a block holds only 16 such values. Larger blocks would help, but every `GET` that misses the cache checks a whole one.

## Against the first release

A cell is 2ea9431, which rewrites as 27fa33d does, and then the final code. They ran on different VMs, each beside RocksDB.

| values | the worker's speed, over RocksDB's | all nodes' CPU, over three RocksDBs' | bytes sent |
| --- | --- | --- | --- |
| plain 100 B | 1.77, 4.64 | 0.63, 0.21 | 3.34, 0.32 |
| plain 1 KB | 1.12, 4.55 | 1.36, 0.47 | 3.18, 0.09 |
| JSON 100 B | 1.33, 5.01 | 0.58, 0.15 | 4.11, 0.62 |
| JSON 1 KB | 0.72, 9.19 | 1.19, 0.19 | 4.08, 0.15 |

## What it costs

One block of 16 KiB, hot in the CPU's cache, in microseconds: the best of 60 alternated runs on a loaded machine.

| | encode: packed | loose | one get: packed | loose | decode: packed | loose | loose, keys only |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain 100 B | 12 | 14 | 1.2 | 2.0 | 2.2 | 4.3 | 2.4 |
| plain 1 KB | 5.4 | 6.2 | 0.5 | 0.6 | 0.7 | 1.4 | 0.6 |
| JSON 100 B | 19 | 40 | 2.4 | 2.1 | 4.1 | 6.6 | 2.4 |
| JSON 1 KB | 20 | 37 | 2.5 | 0.9 | 4.1 | 4.7 | 0.6 |

A loose block was parsed three times, and plain 100 B took 4.7 µs. Now values are decoded in the pass that expands the keys,
and a scan of keys, such as `SCAN` or `KEYS`, decodes none. A scan of values still pays for a digest and a call of LZ4 for each.

A decoder of our own for short values ("Decode and spell short values faster", 5398f7b) took plain 100 B to 3.9 µs and plain 1 KB to 1.0. It was
removed: the benchmark's values have a single match, and on prose it gained nothing or lost a quarter, and on runs of one byte it was five to eight times slower.

Decoding is a small part of a scan. For each key of a long `RANGE`, a host spent 149 ns with 100 B values, against 184 at 27fa33d, and 154 against 191 with
JSON (the best of nine, with that decoder). With 1 KB values it spent 1,260 ns against 720. That loss is not in decoding, which differs by 45 ns, but in page
faults on the reply's fresh buffers. It is open.

The LZ4 splicer is gone. Files that stay packed are decoded and compressed afresh, as are all files until an upgrade is finished.
