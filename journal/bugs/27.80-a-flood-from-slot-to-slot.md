# 27.80: a flood from slot to slot got far past a quota

**Found by** [a check of the merged work](../checks-of-the-merged-work.md), on real processes. It came with the fix of [25.32](25.32-limits-divided-by-slots.md).

**The cause.** Only files get writes refused, so a database overshoots by what arrives during a flush. Each partition did that in turn.

**The fix.** A partition that is out of room, and was given no more, flushes before it takes a write that may grow. The write waits up to 0.5 s for the answer and the flush together. Less than a sixteenth of a share is not flushed so, lest overwrites near the limit wait all the time.

| MiB taken, of a quota of 20 | no partitions | 8, before | 8, after |
| --- | --- | --- | --- |
| flat out | 39 to 57 | 62, 65 | 23, 30 |
| 50 ms between pipelines | 36, 44 | 36 | 30 |

Those are single runs on a busy machine, with pipelines of 1 MB. Each partition can still pass its share by one pipeline, and by more if a flush takes over 0.5 s.

**What lost**, untried. Refusing on unflushed bytes: they shrink when they are flushed, so a tenant under its limit would be refused, as in 25.32.

**The test.** `PartitionLimits.AFloodFromSlotToSlot...`. Of 8 MiB, a plain database takes 14.1, and five partitions took 17.9. They now take 8.5. With the simulation's usual small memtables, the plain one did not overshoot at all.

## 27.81: `--for-valkey` could give a file that Valkey refuses

`Rdb.ARealServerLoadsWhatIsWritten` failed with Valkey 9.1 in the place of Redis. Its sample has a stream with a word of 16,378 bytes, which [the servers store in two ways](../rdb-files.md#the-servers-disagree), and each refuses the whole file for the other's.
An export always had Redis 7's form, and said so, but no flag gave the other. `--for-valkey` now does. `DUMP` and `redis-cli --rdb` take no flag, and keep Redis 7's.

The tests are that one, which now writes for the server that it finds, and `Transfer.AWordThatServersDisagreeAbout...`.

## 27.82: a partition had a `purged_through` of its own

`db show` and `why` gave one for each partition, which went by its own files. After a split each half's files hold the other's keys until they are rewritten, so a half's figure could pass a value that was still on disk. The whole's figure was right.
This was found by reading, and shown on reports that were made by hand.

Only the whole now has `purged_through` and `last_proved`. A partition's are `null`, and `why_unknown` points to the whole. Its holders' figures still say how far their own files have got.
To keep the figure of a partition whose keys are nowhere else, hosts would have to report whose keys they may hold.

The test is `PartitionReportTest.OnlyTheWholeSaysThatItIsPurged`.
