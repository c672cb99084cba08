# One tenant that writes flat out

**Problem.** The first run of `overwrites` on a quiet machine, with 5.9 GB, swung between 16,000 and 87,000 writes a second, and then took none for ten seconds.
Earlier benchmarks had missed this. They drew their keys by Zipf's law, so most overwrites cancelled in the memtable, and they were too short for a slice to split.

## The stall

The cause was found by reading, and then reproduced in the simulator. A split leaves behind the runs that were flushed while it ran, which span all of the new slices.
They were cut inside the split's edit, and no flush can go on during an edit. At this rate they can come to a gigabyte.

| option | why, or why not |
| --- | --- |
| Cut them in the edit | The stall. In the simulator's test the worst second has 1 write, and the median 90 |
| Move them to the top | Slices take in the top during an edit too. Weighed, not built |
| Let several slices share a run | A slice's bound could no longer be read from its files. Weighed, not built |
| **Cut them beforehand, in rounds, and leave the edit what came during the last** | Chosen. It costs a merge that was under way above the split, and a run for each round |

## The swings

| the throttle follows | in the simulator, with a slow disk | on real processes: the worst second, over the median |
| --- | --- | --- |
| memory, which falls by a memtable as each flush ends | from 10 writes a second to over 90, with a median of 27 | 0.11 to 0.32 with even keys; 0 in the stall |
| **the backlog, which counts the running flush as partly done** | no second under half of the median | 0.06 and 0.16 with even keys; 0.46 and 0.77 with skewed ones |

The runs were single, of different sizes and lengths, and most were on a busy machine. With the backlog the rate no longer alternates from second to second, and no write was refused.
But a few times in three minutes it still sinks for 2 to 10 s, so the aim of half the median is not reached. The cause of those dips was not found.

## Where the time goes

The primary's loop is always busy. In a profile before these changes, encrypting and sending took 36 to 40% of it: each byte goes to two backups in the log, and again as a flushed
file. Receiving took about 20%, and the engine's own work on a write under 10%.

Each piece of background work waits for a turn of that loop, which a lone tenant holds for milliseconds. So pieces now grow with that tenant's rate. This was
not measured by itself. Compressing entries once, for both backups and the log, is the next thing to try.

## Bytes, and the log

| `large-log`: written for each byte sent | |
| --- | --- |
| 27fa33d, whose log was never freed in the run | 1.67 |
| a log of 2 GiB, which makes small tenants flush sooner | 1.80 |
| **and LZ4 for records of 8 KiB or more** | 1.09 (one run) |

Values that do not compress gain nothing, and stay near 1.8. Kvrocks has the same option, with zstd. That made it a seventh slower, and took its bytes under skew from 1.68 to 0.95.

The log also used to pass its limit, since a round began to copy only once the log was full. Slowing the heavy tenants on their primaries would spare the neighbours, but a backup's
log would need a message to say so. Holding back the log's own commits works on any replica, and happens only in the last quarter. With a limit of 1 MiB it made a write of 12 MiB time out, so small limits are not enforced.

## Space

Files reached 1.9 times the live data in a run of 45 s, and 3.4 to 3.7 times once the data had been overwritten twice or more. The aim was 2. Only one design was tried: the sampler
that [finds dead space](dead-space.md). Nothing slows a writer whose dead bytes outrun the four slices that are reclaimed at once, and the figure counts jobs' outputs and files that wait to be freed.
Which of these matters most was not measured.

## A disk with no free byte

A start needs a new segment. Waiting for room keeps the host from exiting, but it then can't take the deletes that would make room. Holding the whole reserve in a file would double a small
host's folder. So the ballast is twice the log's margin, and a slice with more live data than that has to wait. The test of this found two more faults: a host that opened its log on a low disk never told its replicas,
and a flush of a few deletes folded old values into the last free bytes.
