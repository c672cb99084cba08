# Making a rewrite cheap

**The problem.** The pool's size is set by bytes rewritten for each CPU-second. The aim was twice
RocksDB's local compaction with 100 B values and a tenth of the keys changed, though our worker also
pays for the network; 1.5x with 1 KB values; 5x where little changed; 1 ms for a 100 KB job.

**Method.** `tools/rewrite_bench`: a real worker process over loopback, against RocksDB 11.8.1's
`CompactFiles` on the same generated data, with 16 KiB blocks, XXH3, 10-bit filters and mimalloc on
both sides. Both check their output. Of the changes, a quarter are deletes. Values are either
"halves" (random bytes said twice, as in `db_bench`) or JSON; LZ4 gets about 2:1 on both. Memory-mapped
reads made RocksDB faster (136 to 207 MB/s in one pair of runs), so it has them in every table but
the first. All of this ran on a 32-vCPU EPYC VM shared with compilers, at load averages of 10 to 80:
figures are CPU time, and still move by 20% between runs.

## 1. A format that lets work be skipped (1fe73a4)

Keys are stored apart from values, and each block has its own filter in its index line. So an
untouched block is copied with its filter, unread, and a stretch of unchanged entries is two
`memcpy`s. With one filter for a file or a partition, every key would have to be decoded and hashed
again. Changed blocks were compressed afresh. One run, against RocksDB without mapped reads:

| case | MB per CPU-second | x RocksDB |
| --- | --- | --- |
| 100 B | 312 | 1.69 |
| 1 KB | 496 | 1.18 |
| 1 key in 10,000 changed | 833 | 4.00 |
| a contiguous tenth changed | 724 | 3.07 |

The profile of the first case: LZ4 compression 27%, XXH3 17%, the kernel 20%, `memmove` 7%.

The contiguous case spent 22% in LZ4, which it should hardly call. After a change the writer was left
with a part-filled block, cut the next at its usual size, and was left with the same part again, so
copying whole blocks never resumed. Output blocks now end where the largest input's do.

## 2. Not searching for LZ4 matches twice

A changed block has nearly all the matches that it had. The splicer lists them, moves them by the
edits, verifies each, and searches only what is new. Measured in one process with no network, over 30
rewrites of one slice; size is against a fresh file of the same data:

| values | library: ns a key | size | always splice (f75d153): ns a key | size |
| --- | --- | --- | --- | --- |
| 100 B halves | 91 | 1.004 | 61 | 1.008 |
| 1 KB halves | 261 | 1.002 | 176 | 1.006 |
| 100 B JSON | 127 | 1.020 | 141 | 1.106 |
| 1 KB JSON | 805 | 1.011 | 857 | 1.063 |
| 100 B of short recurring words | 161 | 1.029 | 170 | 1.291 |

I expected it to halve the cost on JSON too. It doesn't: following a short match costs about what
finding it does, and the saving is all in the literals between matches. Worse, a splicer never finds
a match that was not there before, and the loss compounds. So always splicing lost, and blocks with
a match more often than every 32 bytes go to the library.

That was not enough. With long recurring words, matches are sparse, and files still grew 21% even
though one block in six was compressed afresh. Now one block in 16 is compressed both ways, and
splicing stops while it loses over 1% (0da4275). Growth fell to 8.5%, which I took for a weak guard
until the library alone gave the same 8.5%: deletes had left blocks short. Joining blocks that are
under three-quarters full, rather than half, brought that case to 0.94 after 30 rewrites, with 1.05
at the tenth.

Not built: compressing each value against a shared dictionary, since the dictionary would keep bytes
of deleted values.

## 3. Checksums and copies

Debian's XXH3 is SSE2 unless its dispatching entry points are called (00a13c3). Large messages are now
sent and received without a copy in user space (d8e09bd): `memmove` on the worker's loop fell from 13%
of a nearly clean rewrite to 2%. That rewrite is now two-thirds kernel. With it at 1,050 to 1,190
MB/s, four runs of each:

| tried | MB per CPU-second | kept |
| --- | --- | --- |
| 2 MiB reads and writes, not 1 MiB | 970 to 1,260 | no |
| 384 KiB reads | 1,140 to 1,270 | 512 KiB, which also halves memory |
| `SO_RCVLOWAT` while a large message arrives | 1,120 to 1,310 | no |
| CUBIC in place of this machine's BBR | 1,180 to 1,660 | no: that is the operator's choice |

Summing each input as it arrives, while it is still in cache, made no measurable difference either.

## Where it stands (fe33dbc)

Medians of three alternating runs, with the range of the ratio.

| case | Neap, MB per CPU-second | RocksDB | ratio | CPU for three copies, x three RocksDBs | size, x RocksDB's |
| --- | --- | --- | --- | --- | --- |
| 100 B | 601 | 232 | 2.68 (2.35 to 3.10) | 0.35 | 0.99 |
| the same, 30 rewrites in a row | 491 | 200 | 2.29 (2.26 to 2.46) | 0.41 | 0.99 |
| the same, over TLS | 454 | 238 | 1.98 (1.89 to 2.68) | 0.51 | 0.99 |
| 100 B JSON | 268 | 141 | 1.90 (1.73 to 2.06) | 0.36 | 1.04 |
| 100 B JSON, zstd | 50 | 42 | 1.20 (1.03 to 1.31) | 0.33 | 0.98 |
| 1 KB | 748 | 576 | 1.42 (1.29 to 1.48) | 0.96 | 1.01 |
| 1 KB JSON | 296 | 219 | 1.33 (1.20 to 1.41) | 0.53 | 1.02 |
| 1 key in 10,000 changed | 1,292 | 177 | 7.02 (6.91 to 9.56) | 0.27 | 0.99 |
| a contiguous tenth changed | 913 | 176 | 5.43 (4.78 to 5.60) | 0.44 | 0.98 |
| 100 KB jobs: 0.68 ms each | 154 | 49 | 3.13 (3.02 to 3.78) | 0.64 | 0.97 |

Two cases lie on their targets and fall either side with the machine's load. Ten minutes earlier, 1 KB
measured 1.67 and the contiguous case 4.49. After long matches were compared 32 bytes at a time,
which is itself within the noise, five runs of 1 KB gave 1.69 (1.34 to 1.95).

JSON falls short because both sides must run the same LZ4 search. With 1 KB values three copies cost
about what three compactions do: the hosts' share is four-fifths kernel, mostly filling the page cache.

A job with 1.07 GB of input took 0.92 s of CPU, and the worker's peak resident memory was 15 MB.
