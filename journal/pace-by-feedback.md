# A pace that is set by feedback

All background work shared one pace of 32 MB/s. That was a twelfth of what one disk could copy, and too much for a slow one. At 10 TB a host, rewrites and the scrub would have taken all of it.

## The rule

Each folder times commits, tenants' reads from the device, and round trips to peers. After each 100 ms, for each priority that did work and each kind of wait:

    speed *= exp(0.5 * (1 - p99 / (tolerance * calm p99)))

The lowest speed counts. [Background work](../docs/errands.md#how-fast-it-goes) has the tolerances.

| choice | what lost, and why (reasoned, unless there is a figure) |
| --- | --- |
| Time what requests wait for | Timing whole requests would take one tenant's long script for harm. A follower has no requests to time |
| Rest for one window in eleven | A repair lasts for many minutes, so a calm p99 from before it goes stale. A noisy tenant would then hold the work at its least pace. Rests cost 9% of the speed |
| Rest by the time of day | A write waits for three hosts, so one host's rest shows little |
| A line for each priority | In one line, a slow rewrite's piece would hold up a repair. With three, no ranking is needed: a repair's harm is more than the others tolerate, and they fall to their floors |
| A floor of 2.5 times the rewrites' average load | Due times alone let jobs queue until they are behind, and those are not paced at all |
| The ratio itself | The first version used its logarithm, which makes little of the rare long stalls that decide a p99 |

On a model of a device, in `tests/files/pace_test.cc`, a repair settles within a fifth of the right speed at 60, 400 and 1,500 MB/s, and routine work at about 16 and 160 MB/s on two disks.
[Repair](repair.md) has the figures from real processes.

**A wrong guess:** that tenants' p99 rises as much as that of the waits. It rises more: 1.4 to 1.5 times at a tolerance of 1.25, and 2.1 to 2.9 at 2. A request meets several waits in a row, and the
benchmark's p99 is of half a second, which holds more stalls than a tenth does. Lower tolerances would trade speed for that. They have not been tried.

## The scrub

A file is read and replaced by its rewrite within an interval. So the scrub now passes over one that this process wrote less than an interval ago. In a steady fleet it reads no run at all, where it read every byte:
16.5 MB/s on a host of 10 TB. If rewrites stop, a file is first read at an age of one to two intervals, and not of up to one.

A review found that this could leave a follower's files unread for good. It is sent the whole of a flush, and of a packed block that has changed, so it may replace its copy without reading it. A disk that garbled every
file would have gone unnoticed until a failover. So a file counts only if this host made it of its own data, and one that was fetched is scrubbed as before.

## Not done

- Neighbours' p99 beside periodic rewrites, and in a catch-up, has not been measured again on a quiet machine. The aims are 1.15 and 1.25.
- A busy host's rewrite still goes in pieces of 128 KiB, each with a timer and two changes of thread. It took 12.1 s of CPU for each GB, against 4.3 on idle hosts and a floor of 0.84. Submitting the pieces from the loop would save the changes of thread.
  On a very busy machine, the hosts took 0.30 and 0.38 s for 140 MB when idle, 1.28 and 1.68 s when paced, and 0.77 and 0.78 s with pieces of 512 KiB. Over half of the profile is in the kernel, led by switching threads and notifying the device.
  Larger pieces were not kept, since their cost to neighbours has not been measured.

## The profile of a busy host's rewrite

`rewrite_bench --keys 400000 --value-bytes 1000 --rounds 5` rewrites about 215 MB. On a busy machine the hosts took 0.85 to 0.94 CPU-seconds for it, and with `--busy` 2.7 to 4.0.
Of the busy run's samples, 33% were in the kernel on the threads that read and write, and 21% in the kernel on the loops. Switching and waking threads took 24%, `memmove` 6%, notifying the device 4%, TLS 3% and checksums 2%.
So the cost goes by the number of pieces, and the idle figure is its floor.

At the least pace, 8 MB/s, reading, writing and freeing 650 MB take 135 s. So `beside-periodic` can outlast its window of 85 s. That is not late: at a week's interval the errand is due within 100 minutes.
