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

At fe33dbc this machine gave 2.68x for 100 B, 1.42x for 1 KB and 5.43x for contiguous changes. A quiet
but slower one gave 2.16x, 1.36x and 3.88x, and 1.6x for 100 B over TLS. A job with 1.07 GB of input
took 0.92 s of CPU, and the worker's peak resident memory was 15 MB.

## 4. Not sending back what the host has (7831843, 570d700)

From here on, ratios of old to new are from running both at once on the same six cores, at load
averages of 13 to 30. One after the other, the noise was larger than most gains.

The worker at 533bd65, in ms for 410 MB of 1 KB values:

| | kernel | OpenSSL | XXH3 | LZ4 and the splicer | all |
| --- | --- | --- | --- | --- | --- |
| plain | 225 | 1 | 78 | 97 | 529 |
| TLS | 185 | 262 | 61 | about 95 | 761 |

Half of the traffic was output, nearly all of it bytes that the host had sent a moment before. But
the splicer encoded every sequence afresh, so nobody knew which. It now copies the stored sequences
that refer to nothing outside their stretch, from every run and not just the largest, and notes where
each came from. The worker sends those notes and the rest, and the host checks what it puts together
against the worker's checksum. With the smaller changes below, the worker's CPU fell to 0.81 for
100 B, 0.74 for 1 KB over TLS, and 0.67 to 0.74 for contiguous changes. I had expected 0.55 to 0.6: receiving,
waking up and five passes of XXH3 all remain.

- At first the host read the excerpts again, and all nodes together used no less than before. It now
  keeps what it served (56463db).
- The worker first asked whether the host took patches. A second type of offer needs no round trip.
- Half of the time for expanding keys was one stalled load, of a key just stored in two parts. Its first
  32 bytes now stay in registers. That saved about a seventh of the function, not half.
- A sixth of a small job was in mimalloc, mostly for buffers that grew by doubling (4224a4f).

| also tried | the worker's CPU | kept |
| --- | --- | --- |
| reads of 1 MiB and 2 MiB | 0.99 to 1.07 | no |
| `SO_RCVLOWAT` again, with a short read after each large message | 0.98 | no: liveness is judged by bytes received |
| a small job's `Started` sent with its output, and its last write unanswered | 0.96 | no: not worth two special cases |
| mimalloc never giving memory back | 0.94 to 0.99 | no |
| OpenSSL 3.5, which has AES-GCM for AVX-512, in place of Debian's 3.0 | 0.79 over TLS | it comes with a newer Debian |

JSON gains nothing (0.99 for 100 B; 0.94 to 1.10 for 1 KB): its matches are too dense to reuse, and
two-thirds of its time is in LZ4.

## 5. Not sending what cannot change (2891d56)

With contiguous changes over TLS, the loop was still two-thirds of the worker, fetching blocks that it
only verified. The runs' roots show which sections no other run reaches. For those the worker fetches
the index page, and the host checks and copies the blocks. This is less work for the host too, which
sums bytes where it used to encrypt and send them.

| the worker's CPU, x 533bd65 | patches | and holes |
| --- | --- | --- |
| contiguous | 0.69 to 0.79 | 0.46 to 0.58 |
| contiguous, TLS | 0.66 | 0.39 |
| nothing changed | | 0.30 |

The first version made all nodes together 1.6 times dearer. The worker now ran so far ahead of the disk
that the 4 MiB the host kept had moved on, and each block was read again by a thread. It keeps 8 MiB,
and rereads 256 KiB at a time.

Scattered changes get no holes, since one section of the newer run spans them all. Nor does a run with
a single expired entry. I did not try deciding by the newer runs' keys.

## 6. Three copies of 1 KB values (d33ebcb)

Here RocksDB's own compaction is cheap, and Neap's hosts do four to five times the worker's work.
Pacing the disk for the sake of commits (72adeab) cut writes to 256 KiB, and all nodes' CPU went from
0.86 of three RocksDBs' to 0.98. Two designs took some back:

| | all nodes' CPU |
| --- | --- |
| backups write with `O_DIRECT` | 0.90 to 0.93 |
| the primary serves cached chunks on its loop, not by a thread | 0.88, with the worker's reads served so too |

Both are kept, the second for backups only: a weekly rewrite's inputs are seldom cached. The price of
the first is a cold page cache after a failover. RocksDB does not gain from direct I/O: it took 1.3
times the CPU, and 5 times with mapped reads.

The hosts' profile with `O_DIRECT` alone, of about 4,000 ms for six rounds: waking threads and sleeping
1,150; the kernel's copies 610; kicking the virtual disk 175; XXH3 190; `memmove` 180; the rest is TCP
and ext4. Half of three RocksDBs is about 2,200 ms, of which the worker takes 900.

Not built: sending the backups the patch. It would spare two transfers, but make each backup read its
own cold copy from disk, and by my estimate reach only 0.58.

## Before and after

533bd65 and 0e7bb38, alternately, three runs each, on a 32-vCPU EPYC VM that ran nothing else, with ext4.
RocksDB ran after each case, and each pair of runs had its own seed. 533bd65 lists only the first of the
TLS cases, so its benchmark was given the others' flags. The new code's ratios to RocksDB are in
[performance](earlier-figures.md#rewrites).

| case | 533bd65, MB a CPU-second | 0e7bb38 | new, x old | 533bd65, x RocksDB | its three copies |
| --- | --- | --- | --- | --- | --- |
| 100 B | 378, 324, 326 | 420, 403, 396 | 1.21 (1.11 to 1.24) | 2.57 (2.44 to 2.78) | 0.31 (0.30 to 0.32) |
| 100 B, TLS | 205, 192, 226 | 254, 270, 265 | 1.24 (1.17 to 1.41) | 1.57 (1.48 to 1.77) | 0.59 (0.52 to 0.59) |
| 100 B JSON | 191, 181, 177 | 154, 166, 169 | 0.92 (0.81 to 0.95) | 2.10 (2.09 to 2.12) | 0.30 (0.29 to 0.30) |
| 1 KB | 502, 557, 562 | 732, 790, 757 | 1.42 (1.35 to 1.46) | 1.26 (1.10 to 1.36) | 0.91 (0.81 to 0.97) |
| 1 KB, TLS | 314, 247, 320 | 509, 488, 406 | 1.62 (1.27 to 1.97) | 0.70 (0.57 to 0.75) | 1.80 (1.71 to 2.12) |
| 1 key in 10,000 | 936, 886, 895 | 1289, 1487, 1313 | 1.47 (1.38 to 1.68) | 7.24 (7.10 to 7.35) | 0.24 (0.22 to 0.24) |
| contiguous | 591, 550, 587 | 1290, 1371, 1169 | 2.18 (1.99 to 2.49) | 4.40 (3.97 to 4.59) | 0.29 (0.27 to 0.31) |
| contiguous, TLS | 348, 302, 343 | 1193, 1080, 1035 | 3.42 (3.02 to 3.57) | 2.48 (2.16 to 2.50) | 0.50 (0.49 to 0.55) |
| 100 KB | 114, 124, 100 | 181, 190, 180 | 1.59 (1.53 to 1.80) | 1.98 (1.71 to 1.98) | 0.79 (0.73 to 0.90) |
| 100 KB, TLS | 103, 87, 77 | 133, 144, 147 | 1.65 (1.29 to 1.91) | 1.45 (1.44 to 1.61) | 0.96 (0.91 to 0.98) |

A job of 100 KB fell from 0.92 ms (0.85 to 1.05) to 0.58, and over TLS from 1.21 ms (1.02 to 1.36) to 0.74.

JSON was slower in all three pairs. In the first, RocksDB beside it was slower by as much (74 MB a CPU-second
against 90), so that was probably the machine. In the other two it was not, and the loss is 5% and 8%. It
was not profiled.

An earlier comparison ran on six cores of a busy VM, at load averages of 13 to 44. It flattered TLS: the new
code had 2.39 times RocksDB for 100 B and 1.25 for 1 KB, where the quiet VM gives 2.03 and 1.05. The two
also differ in CPU: only the busy one has AVX-512.

| case | 533bd65, x RocksDB | three copies | the worker does now, x then |
| --- | --- | --- | --- |
| 100 B | 2.53 (2.51 to 3.13) | 0.35 | 1.26 |
| 100 B, TLS | 1.94 (1.79 to 2.09) | 0.51 | 1.20 |
| 1 KB | 1.49 (1.32 to 1.55) | 0.92 | 1.21 |
| 1 KB, TLS | 0.81 (0.79 to 1.03) | 1.67 | 1.27 |
| contiguous | 5.51 (3.85 to 6.04) | 0.36 | 1.97 |
| contiguous, TLS | 3.21 (2.72 to 3.26) | 0.52 | 2.89 |
| 100 KB: 0.92 ms | 2.37 (1.94 to 2.39) | 0.96 | 1.41 |
| 100 KB, TLS: 1.13 ms | 1.94 (1.70 to 2.01) | 1.04 | 1.37 |

1 KB over TLS still misses. With patches its worker spent 27% in OpenSSL, 20% in the kernel, 11% in XXH3
and 9% in `memmove`. Nearly every block has a change, so all of them must come in. Only a format that
compresses each value apart would let them stay, and it would compress small values far worse.
