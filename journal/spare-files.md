# The tail: spare files, and a pacer that was off

**The problem.** In the main job, rewrites made the write p99 1.9 times what it is without them, and the aim is 1.25. [The tracer](tracing-the-tail.md) blamed discards, so the plan was to reuse files.
Reuse was built, and lost. Finding out why showed a larger cause: [hosts had stopped sparing their disks](bugs/32.140-a-job-on-time-was-taken-for-a-late-one.md).

Times are from quiet 32-core machines, with plain builds, and counts of calls from a busy one. The three hosts share one virtual disk, with ext4, no journal, and `discard`. The data fits in memory, and there is no TLS.
There were no journal commits to count, and a file system with a journal was not tried.

## What the disk is asked for

At 7666e2e8, in the workload of `steady`, for 10 s with rewrites running. These are one host's calls a second, from `strace`, without the log's commits. Workers were not traced, since they keep no files.

| | run files | checkpoints | the log's folder |
| --- | --- | --- | --- |
| creates | 235 | 60 | 0.5 |
| writes | 311 | 61 | 23 |
| syncs of files | 235 | 60 | 1 |
| renames | 235 | 60 | 1 |
| syncs of folders | 151 | 1 | 2 |
| unlinks | 236 | 60 | 0.5 |
| truncations | 20 | 1 | 6 |

With rewrites paused it made 174 run files a second, so flushes make most of them. These are all three hosts' requests to the device a second, from `perf record -e block:block_bio_queue`.

| | data | metadata | cache flushes | discards |
| --- | --- | --- | --- | --- |
| the log's commits | 5,131 | 1,147 | 5,131 | |
| writing and syncing other files | 877 small; 444 large, with 57 MB | 2,690 | 938 | |
| naming them | | 1,961 | 626 | 175, of checkpoints |
| removing them | | | | 666 small; 194 large, with 55 MB |

So a small file costs each replica about nine requests: its data, five blocks of metadata, 1.7 flushes and a discard. A fifth of the commits also write a block of metadata, probably for the segment's time of change.

## Spare files

[The patch](spare-files.patch) applies to 7666e2e8. A retired file that has one name and is open nowhere is renamed to a draft's name, durably. It is then blanked with `FALLOC_FL_ZERO_RANGE` and synced, and only then stops counting against `purged_through`.
A new file takes the spare that is nearest in size. A folder keeps at most 256, of 64 MiB in all, for 3 s, and any start removes them. It passed its own tests of power losses and errors, and 400 seeds.

| option | verdict |
| --- | --- |
| write zeros over a spare | Not built. For rewrites' files it trades 194 discards for 444 more large writes |
| write the next file over the old bytes | Not built. The old file counts against the purge until then, and is due to be freed in 40 ms, in which few files of its size are made |
| write a file under its final name | Not built. A start, of 0.6 too, takes such a file for a whole one |
| blank it with `FALLOC_FL_ZERO_RANGE` | Built, and lost |

**The wrong guess** was that this call only marks the blocks as unwritten. On these machines' kernel, 7.3, it also discards them, and first writes out the file system's dirty metadata. One traced call would have shown that before anything was built.
So nine tenths of the new files took a spare, and discards stayed at 1,100 a second, while writes rose by a third. Another kernel may differ.

## Each change by itself

[Switches](spare-files-switches.patch), which apply on top of the first patch, change at random between windows of 0.8 s. Each figure is the median of 7 windows' write p99 in ms, or of 4 with rewrites paused.
The last three runs' machine was short of processor time: its cores waited 131, 571 and 153 s, against under 1.

| | three quiet runs | three starved runs | verdict |
| --- | --- | --- | --- |
| as it was | 2.70; 3.64; 3.53 | 4.4; 46; 10.6 | |
| **a job that only just overran is not late** | 2.00; 2.60; 2.74 | 4.2; 53; 8.4 | Kept. The rows below have it |
| spares | 2.19; 2.41; 2.45 | 3.4; 94; 8.7 | Nothing clear, and p50 is 0.08 ms worse |
| spares of 64 KiB or more | 2.60; 2.78; 2.42 | 4.7; 47; 8.4 | No gain |
| rewrites paused | 2.02; 1.91; 3.25 | 89; 19; 3.7 | |
| the same, with spares | 2.63; 2.11; 2.17 | 56; 15; 3.5 | |

The kept row also let rewrites start up to 1 s behind, which was then dropped. None started late in the quiet runs, by either rule.

Six earlier runs, on another machine and before that fix, tried one more. Few spares were kept in them while rewrites ran.

| | six runs |
| --- | --- |
| as it was | 4.18; 3.87; 4.18; 3.96; 5.32; 3.74 |
| spares | 3.36; 3.87; 3.88; 4.44; 4.23; 3.58 |
| those, with no checkpoint ever freed, and a new name waiting 8 ms to share a folder's sync | 3.98; 4.48; 3.74; 3.93; 5.35; 4.77 |
| rewrites paused | 2.27; 1.99; 2.54; 2.54; 1.96; 1.77 |

## What stands in the way

In the quiet runs, rewrites made the p99 1.3, 1.9 and 1.1 times as long, and now 1.0, 1.4 and 0.8. But four paused windows are few, and the third run's were disturbed. Against the usual 2.0 ms, it is 1.0 to 1.4.
**So 1.25 is near, and not shown.** Whole runs of `steady` and `main-job` were not timed, and their p99 counts the bad seconds that a median of windows hides.

Each file still takes nine requests. Making fewer would need one file for all of a flush's runs, which is a new format. Work on the loop was left alone: the tracer had put under 1% of the main job's slow requests down to long turns, and was not run again.
