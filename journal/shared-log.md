# The shared log: cheap commits, and freeing it on time

Every write waits for the log's `fdatasync` on three hosts, and the log holds tenants' values, which
must leave the disk on time. Figures are from a 32-vCPU VM with ext4 that was busy with other work, so
only large differences count.

## What makes a commit cheap

A loop of 1,500 writes, each followed by `fdatasync`. The first of two runs, in microseconds:

| the file | 300 B: p50, p99 | 8,000 B: p50, p99 |
| --- | --- | --- |
| grows with each write | 143, 376 | 251, 383 |
| `fallocate`d | 100, 303 | 232, 357 |
| filled with zeros, in 1 MiB writes | 112, 194 | 115, 192 |
| filled with zeros, in 64 KiB writes | 98, 178 | 93, 164 |
| zeros, then `O_DIRECT` | 104, 181 | 97, 190 |
| zeros, then `O_DIRECT` and `O_DSYNC` | 104, 188 | 111, 203 |

`fallocate` hardly helps a batch that reaches a new block, since ext4 must still journal that the block
is now written. Zeros halve that case, and the p99 of both. `O_DIRECT` gains nothing over zeros written
in small pieces, and would need aligned buffers, so the log does without it.

Zeros cost a second write of every byte of the log. Reusing old segments would avoid that, but would keep
deleted values in them. To spare a quiet host the cost, segments start at 32 KiB and grow only as they
are filled.

## Freeing all segments at once

The first plan was to free the oldest segment, which takes a list of databases for each segment. But a
checkpoint is of a database's present state, so either way an active database is checkpointed once for
each length of the log. Freeing everything in one round needs one deadline and a flag for each database,
and purging or erasing a database is the same round, started early. Its price is that a round is a burst,
and that one database with a short interval brings rounds on for its whole host.

## How many checkpoints at once

6,000 checkpoints of 600 B, beside a loop that commits 2,000 B. Two rounds each:

| at once | a round takes | commit p50 (us) | commit p99 (us) | p50 and p99 just before |
| --- | --- | --- | --- | --- |
| 1 | 6.3 s, 4.1 s | 267, 259 | 557, 656 | 257, 826 |
| 2 | 5.3 s, 4.4 s | 323, 340 | 1,169, 1,280 | 258, 441 |
| 4 | 4.2 s, 2.5 s | 237, 411 | 1,051, 1,413 | 211, 383 |
| 4, on a quieter machine | 1.4 s, 1.5 s | 370, 354 | 673, 621 | 160, 371 |
| 8 | 3.9 s, 1.8 s | 199, 376 | 440, 1,221 | 191, 391 |

The first guess, a fixed four, about doubled commit latency for the length of a round. One at a time did
not show above the noise. So a round now writes one at a time unless that would take longer than it has:
the last quarter of the time allowed, 10 s at most, or 1 s when an operator is waiting.

60,000 checkpoints took 15 to 18 s. If that becomes the limit, the next design to try is many checkpoints
in one file.

## Opening

With a warm page cache, 6,000 databases and 25,000 further records open in 0.23 s. 60,000 and 190,000
took 2.7 s, and 1.7 s once small cached files were read on the loop instead of on another thread.

## Telling a torn write from damage

A seal at the end of each segment would show that the next is missing, but not after a restart, when the
last segment was never sealed. So the range of segments is the name of an empty file: it changes
atomically and needs no space on a full disk. Each record also names its database's previous record,
which is what shows a missing or stale checkpoint.

Nine bugs were planted in the log and the file store, one at a time, such as leaving out a folder sync or
the copying of the last batch at start-up. The seeded crash tests caught eight. The ninth, removing a
cancelled file before its creation had ended, got a test of its own.
