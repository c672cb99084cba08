# Write latency beside rewrites and floods

Tenants' write p99 should stay within 1.25 times of what it is with rewrites paused, also in a catch-up, and
within 2 times beside a tenant that floods the host. It was 1.46, 6.9 and 2.18 times.

Timings are from otherwise idle 32-vCPU VMs, a fresh one for each table, and the same code ran up to a third
slower on some than on others. Traces are from a busy one. All have ext4 without a journal, mounted with
`discard`, on one virtual disk that the three hosts share. Times are in ms.

## 1. Seeing the effect at all

Three runs of `steady` gave ratios of 0.77, 2.42 and 1.46, and a first try at pacing the disk was dropped
because it did not show above that. Each second's p99 told why: most lie within a third of each other, and now
and then one to three of them are ten times worse, with rewrites paused too. Those decide a run's p99.

So the benchmarks also give the p99 of the median second. It would hide a real burst, so the p99 of the whole run
stays beside it. Pausing and resuming the pool every few seconds was rejected without a trial: what a pause
holds back comes afterwards, so neither kind of window would have the steady workload.

Designs were compared within one run instead. A throwaway build read its settings from shared memory, and
changed them every 0.6 s in random order, 14 or 16 times each. The tables in section 3 give the median of those
windows' p99, and their quartiles.

## 2. What a write waited for

An earlier profile had only looked at the loop. `perf record` of the block layer's tracepoints gave what the
device was doing during the slowest 2% of commits, in microseconds of each:

| | rewrites running | paused |
| --- | --- | --- |
| the commit took | 1,119 | 778 |
| discards, from removed and replaced files | 372 | 269 |
| data of other files | 185 | 74 |
| their inodes and folders | 123 | 89 |
| cache flushes, of any origin | 190 | 133 |
| commits, of this host and the others | 189 | 165 |

The device was busy for 95% of that time. A host could give it 24 background operations at once, with writes
of 1 MiB, which took up to 1.3 ms each. Journal commits, the first suspect, play no part here.

The scheduler's tracepoints showed a second cause. In a catch-up, the threads that create and rename files used
0.6 of a core, mostly spinning in the kernel on the folder's lock, while its holder searched for an inode that
had not been freed lately. They ran for up to 14 ms without a break, and were what the loop, the commit thread
and the clients most often queued behind, with two thirds of the cores idle.

## 3. Background work in single file

`os/pacer.h` lets a host's creates, writes, syncs, renames and removals through one at a time. Writes are
256 KiB at most, and go to the device at once with `sync_file_range`.

| | rewrites running | paused |
| --- | --- | --- |
| as it was | 5.28 (4.65 to 6.22) | 3.11 (2.79 to 4.28) |
| single file | 3.49 (3.00 to 3.86) | 2.82 (2.63 to 4.33) |
| and pieces of 64 KiB | 3.62 (3.06 to 4.15) | |
| and `SCHED_BATCH` for background threads: **kept** | 2.97 (2.68 to 3.45) | |
| or `SCHED_IDLE` | 2.91 (2.71 to 3.40) | |

From the kept row, on another VM:

| | rewrites running | paused |
| --- | --- | --- |
| nothing more | 3.33 (2.91 to 4.16) | 2.57 (2.18 to 3.59) |
| a rest of 0.1 ms before each operation | 2.85 (2.65 to 3.10) | 2.53 (2.23 to 3.28) |
| a rest of 0.3 ms: **kept**, as a rest as long as the operation | 2.55 (2.31 to 2.79) | |
| the idle I/O class | 3.21 (2.82 to 3.38) | |
| bulk reads in the file too | 3.18 (2.88 to 3.35) | |
| a short scheduler slice for the commit thread | 2.92 (2.73 to 3.51) | |

The idle classes gain little, and could starve a purge. A fixed single file could too, on a slow disk. So the
pacer goes by its own queue: if something is waiting for over four fifths of the time, the rests shrink to
nothing in a second, and then the number at once doubles each second. Its price is that on a host that is
committing, a lone large transfer gets half of the disk's time, and a purge ends later. In the benchmark's fleet
the least purged database was up to 20.8 s behind, flat out too, against 19.9 s before and a promise of 26.
`main-job`'s throughput did not fall, in two runs of each on a busy machine.

The doubling at first stopped at 32, since there are fewer threads than that. But any limit keeps one line for all
kinds of work, and files are removed only two at a time. In a simulated test with 200 writers of 50 ms, a caller
with operations of 1 ms got 33 of them through in 10 s. Past 16 there is now no limit, and it gets 2,000.

## 4. After a restart

The first suspect was the table of descriptors: once a process has threads, Linux makes each doubling of it wait
for an RCU grace period, 26 to 40 ms. Nodes now grow it early, but the p99 stayed at 23 to 78 ms.

Each second's p99 showed that the stalls came in the first second or two. The control, a restart with the pool
still paused, separated two causes. One run each, with the pacer on and off:

| the first second's p99 | writes, off | reads, off | writes, on | reads, on |
| --- | --- | --- | --- | --- |
| restart, pool paused | 22.6 | 13.3 | 6.4 | 1.7 |
| `catch-up` | 41.0 | 36.9 | 8.6 | 5.1 |
| hosts down for a whole interval | 6.7 | 2.6 | 5.0 | 2.3 |

**The restart's own cost** is a burst of small files: every database flushes its inherited writes within 0.025 N.
Its trace shows the spinning of section 2, which holds up reads too. No traced run had a stall as long as the
table's, so the best evidence that this is all of it is that the pacer ends them. Timing each turn of the loop cleared the
other suspects. Turns of 5 to 25 ms do occur, for replay, logins and the opening of runs, but only until the first
reads are answered. In the 3 s after that, no turn was over 4 ms.

**The rewrites' cost** was a herd, and the last row gave it away: a real outage hurt less than the benchmark's.
The benchmark makes slices overdue by pausing the pool. A database that had been logging writes took that for no
outage, so it asked for everything at once: 101 MB/s, over five times the average. `neap pool resume` did the same
to a running fleet. A pause now counts as an outage, and the workload is unchanged. The price is that after a long
pause, the last slice waits 0.57 N even if the pool could have taken it sooner.

| the 10 s after the restart; one run each | write p99 | paused | read p99 |
| --- | --- | --- | --- |
| as it was | 29.6 | 4.0 | 20.0 |
| single file, the herd as it was | 9.0 | 2.7 | 3.8 |
| and `SCHED_BATCH`, and the herd spread out; another VM | 3.8 | 4.0, or 2.8 in the median second | 1.6 |

The first two rows are of 8 s. The time of the resumption was at first a new field of the cluster's settings. Older
nodes refuse a record with a field that they don't know, so it has a key of its own.

## 5. A flood

Turns were at first by connection, so 64 deep pipelines put 4,096 commands into each turn of the loop, and the
neighbour's write p99 rose 10.7 times. A cap on a tenant's commands in flight was not built: it would cut
throughput in proportion to the disk's latency, and queue reads behind stalled writes. The first design (533bd65)
ran 64 commands and then rested for three times as long, whenever another tenant had been active within a second.

Three designs in one run, four windows of 3 s each. Alone, the quiet tenant's write p99 was 1.4 to 2.1, and the
flood did 581,000 operations a second.

| between slices of 64 commands | write p50 | write p99 | the flood |
| --- | --- | --- | --- |
| always rest, three times the slice | 1.13 | 2.4 to 3.6 | 112,000 |
| only look at the sockets, and send what they brought | 1.53 | 6.3 to 8.1 | 326,000 |
| that, and wait for the neighbours' small writes, up to three times the slice: **kept** | 1.25 | 3.1 to 6.6 | 224,000 |
| the same, up to ten times | 1.25 | 2.8 to 12.5 | 197,000 |

The last two rows also had the allocator setting below. The kept design costs the flood only in proportion to what
its neighbours write.

The tail follows the flood's rate more than the order of service. Matching the quiet tenant's slowest writes to
traces of all three hosts showed why. Of 28, 12 waited for a slow commit, and 12 for a long turn of a loop, most of
them once in each of the flood's flushes of 64 MiB:

| long turn | took | now |
| --- | --- | --- |
| freeing the flushed writes, on every replica | 2.4 to 4.1 | a few in each turn (`replication/reclaimer.h`) |
| copying the sorted keys for each slice | 2 | on another thread |
| doubling the memtable's hash table, mostly page faults | up to 3.4 | unchanged |

The primary's time in turns of over 1 ms fell from 11 to 4 ms a second, in one trace each.

mimalloc gives freed pages back after 25 ms, which also shows in long turns. Keeping them for 5 s took the p99 from
5.4 to 4.4 on one VM, did nothing on the next, and raised an idle replica's memory from 17 to 41 KiB. It was dropped.

## 6. Where it stands

3af3ba7, from before all of this, against c403b2b, alternately on one VM: the median of three runs, and their range.
The later commit also has other work on rewrites and serving.

| | before | after |
| --- | --- | --- |
| `catch-up`: write p99 | 25.9 (24.8 to 39.5) | 4.4 (3.7 to 6.6) |
| in its first second | 40 (40 to 60) | 5.0 (4.1 to 5.2) |
| over paused | 7.3 (2.2 to 9.8) | 1.28 (0.97 to 1.62) |
| over paused, in the median second | 1.52 (1.49 to 1.72) | 1.29 (1.21 to 1.40) |
| read p99 | 15.5 (14.9 to 27.4) | 1.7 (1.6 to 1.8) |
| MB rewritten in those 10 s | 455 (451 to 470) | 281 (276 to 281) |
| paused: the median second's write p99 | 3.6 (3.3 to 3.7) | 2.5 (2.4 to 2.9) |
| `flood`: the quiet tenant's write p99 | 3.6 (3.1 to 3.8) | 3.4 (3.2 to 3.7) |
| its read p99 | 1.5 (1.4 to 1.8) | 1.8 (1.7 to 1.8) |
| the flood's thousands a second | 162 (159 to 162) | 275 (266 to 276) |
| the same, beside 10 requests a second | 168 (157 to 170) | 352 (342 to 395) |

`steady` is at 1.28 in the median second. Pacing made the paused fleet faster too, which the ratio does not show: the
p99 with rewrites running is now below what it was with none. The ratio of whole runs still ranges from 0.9 to 2.2, so
only the median second can tell 1.25 from 1.5.

On ten cores of a machine that was busy with other work, three runs gave worse for `catch-up`, 2.9 (2.0 to 5.0), and
better for `steady`, 1.1 (0.4 to 1.5), and `flood`, 1.4 (1.2 to 2.0).

On the idle one all three targets are missed. Rewrites raise the median write by 10 to 15%, on a disk that the three hosts'
commits alone keep half busy, so a disk for each host is the next thing to measure. For the flood, the hash table's
doubling and the slow commits are what is left.
