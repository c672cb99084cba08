# Errands: a full-size rewrite that tenants do not feel

The benchmarks rewrote slices of a few MiB, and reported the median second's p99. Both hid what a slice of 660 MB does: at 27fa33d a
`db purge` raised neighbours' write p99 6 to 26 times in this benchmark, and a periodic rewrite raised p99.9 to over 100 ms. The aim was 1.15 times for p99
and 2 for p99.9. Figures below are p99 / p99.9, over those of a window with no rewrite. [Performance](../docs/performance.md) has today's.

## The bottlenecks, in turn

A prototype found the first six, from traces of system calls, the block layer and the loops. It is the patch in "Record the prototype that
paced rewrites at fixed rates" (6c3513a), and applies to 27fa33d. Its rounds ran on machines of 8 cores, with three hosts on one disk.

| cause | what it cost | the prototype, with this and those above | now |
| --- | --- | --- | --- |
| none removed | | 2.4 to 6.8 / 19 to 51; once 66 / 86 | |
| a purge checkpointed every neighbour, on the loop | turns of 64 to 74 ms | | it wipes only its own records |
| a neighbour's flush freed its entries at once | 12 ms on every host | 1.59 / 50, 1.93 / 65 | entries lie in chunks |
| whole files were unlinked | commits waited 49 to 61 ms | 1.48 / 4.9, 8.5 / 9.6 | `files/shredder.h` |
| the job and both fetches ran flat out | 400 to 540 turns of over 1 ms | 1.26 / 2.14, 1.25 / 1.91 | `files/pace.h` |
| the old run's cached blocks were freed at once | 11 ms, then 16 turns of 2 to 20 | 1.21 / 1.50, 1.41 / 2.05 | 128 KiB every 2 ms |
| paced work came in lumps of 1 MiB | p99 1.30 to 1.35 while it ran | 1.18 / 1.33, the median of 12; the worst 1.68 / 2.03 | pieces of 128 KiB, and backups build the file themselves |

The seventh showed only once the rewritten tenant had unflushed writes. A purge begins with a flush, which was due at once. With 30 MB
unflushed, the first second's p99 was 6 to 28 ms, and a profile had the primary in one turn of 7 ms after another, encrypting and
sending that file. Eight pairs of 40 s gave 1.09 to 2.61 / 1.28 to 2.91, with a median of 1.42 / 1.95, on a build that also still fetched
whole outputs. So a flush is now paced too, until
a writer has to wait for it. That second's p99 is now 4 to 6.5 ms, with twice the data.

The eighth was the kernel's reading ahead. Copies and checks read in paced pieces, but through the page cache, and a job's output is not in
that. Write p99 stood at 7 to 11 ms for just as long as a verify ran. They now read past the cache. Medians of three pairs:

| beside | through the page cache | past it |
| --- | --- | --- |
| the scrub | 3.39 / 3.86 | 1.01 / 1.01 |
| a clone | 1.76 / 3.70 | 1.14 / 1.41 |
| a move | 1.42 / 2.53 | 1.12 / 1.80 |
| a repair | 1.23 / 2.37 | 1.07 / 1.21 |

## Why the prototype was not kept

Its rates were fixed, so a short interval could be made late. Its small pieces and sliced sends applied to everything: an idle host's
purge took 7.0 s instead of 3.5, and SETs of 300 KB fell by half. And it lay below the simulation, which could test none of it.

## Choices

- **One shared pace, which deadlines raise.** The first idea was the lowest rate that meets every due time, earliest due first. But with an
  interval of a week that is 100 minutes for a slice, with two copies on the disk throughout, while the next is due in two. A floor for
  each errand would multiply with their number. So all share one floor, in the order that they ask, and each has its own latest time for
  its next piece. Earliest due first is kept for freeing, where nobody is waiting at the other end. These were reasoned, not measured.
- **A turn holds nothing.** Transfers used to share four slots, so one suspended restore stopped other tenants' flushes. Now they wait
  only behind others from the same host.
- **Tenants' writes raise the pace by their rate.** The prototype banked credit, up to 10 ms. In the simulation a bank of 20 ms lost most of a
  flood's credit while the errand slept, and a larger one would be spent as a burst.
- **The name goes first, durably; then the cuts.** A cut can reach the disk before an unlink does, and a start adopts any file whose name
  a manifest has. The kernel's write lease says whether anyone else has the file open. Where that can't be told, the file is not cut.
- **Bulk bytes stay on the tenants' loop.** A second loop for them was planned. Once backups built outputs from patches, a rewrite sent
  too little for that to matter, and large pieces are read, checked and copied on other threads anyway. Moves and backups do still encrypt there, 64 KiB at a time.
- **The single file stays.** [Its rests](write-latency.md) are what protects commits from many small files. It moved above `io`.

## Space

Free space was polled once a second, against a reserve of at most 256 MiB. A rewrite needs room for a whole slice, so a full host could
not make room. The reserve now follows from the largest slice and the unflushed writes, and is measured again each time a quarter of what
was spare has been written. A rewrite's output and its freed inputs count as the reserve in use. Otherwise every periodic rewrite on a
disk that is half full would refuse writes while it ran.

`fallocate` would make a reservation real for other programs too, but an output's size is not known beforehand, so it was left.

On three file systems of 1 GiB, at default settings, four clients loaded 485 MB before they were refused, and no write met ENOSPC. After half
of the keys were deleted, writes resumed in 0.4 s, and 120 MB more were in after 14 s. One run.

## Small slices

In `steady`, three hosts give their one disk 17,900 writes, 5,700 cache flushes and 920 discards a second, and keep it 88% busy. With rewrites paused
it is 14,800, 4,900 and 650, and 86%: most files there are flushes. A throwaway build switched between five designs each second, in random order,
for 20 s each:

| design | a second's write p99 in ms: the median, and its quartiles |
| --- | --- |
| as it is | 3.1 (2.5 to 3.7) |
| five times as long for each rewrite, which is more than its deadline allows | 3.4 (2.6 to 4.9) |
| old files never removed, as a bound on what reusing them could gain | 3.0 (2.5 to 4.7) |
| folder syncs held for 15 ms, to be shared | 3.2 (2.7 to 3.8) |
| backups fetch small outputs whole | 3.4 (2.8 to 4.3) |
| no rests between writes | 3.4 (2.8 to 6.2) |
| rewrites paused, afterwards | 3.5 (3.0 to 13) |

None stands out of the noise, so none was kept. With the data in memory and no disk at all, single runs of `steady` and `catch-up` gave 1.42 and 1.45,
beside three other clusters. So the loops, which tenants alone keep over half busy there, matter as much as the disk does.

## What is left

In a profile of the hosts' loops during a purge, the longest turns were TLS handshakes with the operator's command, 3 to 7 ms each, and the
allocator giving memory back, 3 to 6 ms, which a thread now does for large blocks. There are a few of each in a window. A purge is felt more than a periodic rewrite. It also
flushes, and wipes the tenant's records from the log; which of those matters has not been found.

On one quiet machine of 32 cores, single pairs of 40 s gave 1.03 / 1.08 for a periodic rewrite and 1.23 / 1.41 for a purge. There `steady`
gave 1.57, and `catch-up` 4.9 while an idle pool could still call small slices forward without limit. It no longer can, but small slices are
still felt: their deadlines leave no time for pacing, and what to do about their many small files is open.

After jobs took [larger steps](loose-blocks.md#large-steps-for-paced-jobs), one pair of 85 s on a quiet VM gave 1.06 / 1.49 for a purge. Three clusters at once on
its disk gave about 0.1, which means nothing: all three stalled for 5 s in their calm windows. A later VM was starved of CPU, with a p99 of 40 ms and
no rewrite. There a purge gave 1.27 to 1.36, and a periodic rewrite 1.50 and 1.57. Nine quiet pairs of the final code are still to be run.

Beside three other clusters, single runs on the disk gave 2.0 for `steady` and 2.3 for `catch-up`.

The measurement is itself a limit. On the shared machines a second's p99 drifted between 1 and 7 ms with no rewrite running, so single pairs
say little, and the control's vary by a tenth either way.
