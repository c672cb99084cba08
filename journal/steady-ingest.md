# Steady overwrites

**Problem.** A tenant that overwrote 1 GB flat out ran at full speed until 40% of its files were dead, and then at 8 MB/s until its one slice had been rewritten.
The worst second was 0.09 of the median, against a target of 0.7. Files reached 2.8 to 3.6 times the live data, against 2.

## Causes

| cause | change |
| --- | --- |
| The rate fell 32-fold between 36% and 44% dead, and a sample errs by 4 points | Writers follow the measured speed of freeing, times 1.3 to 0.8 by the files' size. The live size is averaged over samples |
| One or two slices free their bytes all at once, and need as much room again | A flood has the database cut into about 20 |
| Even keys bring all slices to 40% together | In a flood the worst go once the database is 30% dead |
| Files were freed 512 KiB at a time, each with a turn of a busy loop. Once the database was cut, those waiting grew without bound: 4.4 times the live data after 45 s | A fierce flood's inputs are freed at once, and a lone tenant's in larger pieces. That alone gave 1.5 to 1.8 |
| All slices asked for merges at the same flush, and writes fell to a third for seconds | Two at a time, while that keeps up. That alone took the worst second from 0.28 to 0.52, and the files from 2.2 to 1.7, in one run each |

## On simulated machines

A writer sends two memtables a second for 150 s. Each cell is the mean writes a second, the worst second over the median, and the most disk over the live data. One seed, from before the last change.

| memtables alive; slices at first | the pool's speed over the writer's | before | now |
| --- | --- | --- | --- |
| 96; 35 | 1 | 138, 0.13, 1.77 | 129, 0.70, 1.69 |
| | 2 | 232, 0.44, 1.84 | 221, 0.74, 1.72 |
| 96; 6 | 1 | 136, 0.17, 2.16 | 139, 0.56, 1.89 |
| | 2 | 216, 0.13, 2.06 | 256, 0.52, 1.77 |
| | 4 | 261, 0.55, 1.98 | 264, 0.98, 1.57 |
| 32; 4 | 1 | 94, 0.47, 2.43 | 121, 0.20, 2.05 |
| | 2 | 163, 0.09, 2.32 | 242, 0.38, 1.93 |
| | 4 | 244, 0.16, 2.13 | 264, 0.99, 1.82 |
| 32; 2 | 1 | 88, 0.89, 2.62 | 115, 0.13, 2.54 |
| | 2 | 134, 0.17, 2.59 | 235, 0.16, 2.38 |
| | 4 | 195, 0.06, 2.58 | 261, 0.61, 2.25 |

The first two rows cut nothing, so they show the pace by itself. The deep dips and the peaks that remain come while the database is being cut: in the second half of each run the disk held under 1.8.
The old 0.89 is no steadiness to wish for, since most of its seconds were at the floor.

## On real processes

One copy, folders in memory, 2 GB of 1 KB values, loaded as 64 series and then overwritten for 40 to 45 s. The machine's load was 65 to 95 on 32 cores, so a plain load's worst second was itself about 0.8.

| | before, two runs | with all but the last change, three runs | now, one run |
| --- | --- | --- | --- |
| overwrites: MB/s | 59, 64 | 60, 62, 71 | 75 |
| the worst second over the median | 0.11, 0.09 | 0.30, 0.31, 0.28 | 0.52 |
| files over live data | 2.8, 2.8 | 2.0, 2.0, 2.2 | 1.7 |
| processor seconds for each GB | 14.6, 13.1 | 16.4, 16.2, 15.6 | 17.7 |
| the load: MB/s | 87, 88 | 75, 95, 88 | 89 |
| its worst second over the median | 0.78, 0.83 | 0.51, 0.53, 0.29 | 0.38 |

So a load now has one dip, while it is cut, and keeping less dead data costs about a fifth more processor time.
`write_amp` with 55 memtables writes 2.22 for each byte loaded, from 2.76. Overwriting at skews of 0.99, 0.8 and 0 writes 1.50, 2.60 and 3.54, from 1.37, 2.43 and 3.46. A lookup asks a third fewer runs.

## The benchmark: the targets are not met

`ingest` overwrites a database that 64 connections have just loaded in key order. They drift apart, so flushes overlap and begin no slices. Each split then leaves all later keys in its last slice,
and the overwrites begin with most of the data still to be cut. On disk, with the machine's load near 100, three short runs gave a worst second of **0.09 to 0.15**, and files of **3.7 to 4.0** times the live data. That is no better than before.
Two of them came before late runs were copied in batches of 1 MiB, which was not measured by itself.

The root is that the primary's loop copies all that was flushed during a cut. Flushes could write those runs in pieces, at bounds chosen before the job starts, and then nothing would need copying. That is the next thing to try.

| `--window 30`, one run: Neap, and unsynced Kvrocks | in order | overwrites | series |
| --- | --- | --- | --- |
| 1 KB: MB/s | 55, 20 | 45, 18 | 59, 16 |
| processor seconds for each GB | 10, 32 | 15, 39 | 10, 26 |
| 100 B: MB/s | 37, 4 | 26, 6 | 41, 9 |
| processor seconds for each GB | 21, 159 | 36, 164 | 18, 110 |

These don't show that Neap is twice as fast: Kvrocks has done over 120 MB/s on a quieter machine.
One database has one loop, which took 61% of its host's processor time. At about 5 s a GB, that allows 200 MB/s of 1 KB values. Its largest items were copies, 9%, and the log's LZ4, 8%. More needs partitions.

Two runs of `ingest-1kb --window 51` at 94da6c3, on 32 quiet cores, show that the misses are not the load's doing. They wrote 194 and 146 MB/s in order, 128 and 172 to series, and 102 and 100 as overwrites.
Files grew for 12 s, to 3.8 and 3.7 times the live data. Overwrites then sank to 8 and 14 MB/s, or 0.08 and 0.14 of the median. In the last 18 s, no second was under 75 MB/s, and files reached 1.69 and 1.75.

## What failed

- **Drawing any 16 samples at once.** With values of 15 MiB that doubled a host's peak memory. Those now go one at a time.
- **Cutting only once overwrites begin.** On real processes, with the loop short of processor time, cutting one slice of 1 GB took 25 s, and files reached 3.9 times the live data.
  All that is flushed meanwhile must be cut again on the loop, which did that about as fast as the writer added more. So a fast load is now cut at 192 MiB, and a load in strict key order begins a slice every 64 MiB, for nothing.
  A database that grew slowly, or has been quiet for an interval and so been joined, still pays that price once.
- **Cutting a load into slices of 64 MiB.** That took two waves of splits, and wrote 1.2 GB for a load of 1 GB.
- **Letting the threshold of pressure rise with each estimate of the live data.** Errors ratcheted it up, and files reached 2.09.
- **Crediting a job that only cuts with the dead bytes of a usual one.** It did not lessen the first dip.

Always keeping 20 slices would remove that first cut. But every flush of every middling database would write 20 files. That was weighed, not built.
