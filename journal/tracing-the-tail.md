# Tracing the tail

**The problem.** In `main-job`, rewrites made the write p99 2.4 times what it is without them, and the aim is 1.25. [An earlier page](mixed-tail.md) blames syncs, but the tail stays on tmpfs.

All figures are from otherwise idle VMs with 32 AMD EPYC cores, a fresh one for each series. Three hosts share one virtual disk, with ext4, no journal, and `discard`. The data fits in memory, and there is no TLS.
The same program differs by up to half between VMs, so compare only within a row.

## The tracer

`tools/bench/tracer` watches from the kernel, so the shipped program has no code for it, and any version can be traced.
bpftrace reports each long turn of a loop, each wait for a core, each sleep inside a turn, each commit and each request to the device. `perf` samples the loops. The load generator lists its slowest 1% of requests,
and each is blamed on the hold that overlaps it for longest.

| option | verdict |
| --- | --- |
| marks in the program | They can't see the scheduler or the device, nor an earlier version |
| `perf record` of the same tracepoints | Not tried. A polling loop calls `epoll_wait` all the time, and the filtering has to be done in the kernel |
| **bpftrace, with `perf` for stacks** | It needs root |

It misled twice.

- **Sampling 3,000 times a second overloaded the fleet.** At 25,000 of the writing mix, p50 went from 5.5 to 12 ms, and p99 from 19 to 81. It now takes 499 samples. Tracing still adds to the tail.
- **The first version overstated sleeps.** It ended one at the next wake-up. A wake-up can come before the thread has left its core, and the sleep then seemed to last until another.
  It claimed up to half of the loops' time. The sleeps were real, but their lengths were not, so those shares are left out here.

So each suspect was also switched off, with no tracer. [The patch](tracing-the-tail.patch) has the switches, and applies to fefd8cb3. They are in shared memory, and change at random between windows of 0.3 to 0.5 s.

## What the device does in the main job

For all three hosts, at 5,000 writes a second, in two runs.

| a second | rewrites running | paused |
| --- | --- | --- |
| commits | 4,300; 4,000 | 4,900; 5,100 |
| their p50 and p99, us | 459 and 2,042; 479 and 2,162 | 448 and 1,083; 409 and 1,065 |
| writes of metadata | 5,900; 5,800 | 4,400; 4,200 |
| writes of 64 KiB or more | 437, with 63 MB; 384, with 52 | 59, with 7 MB; 57, with 7 |
| discards under 32 KiB | 911; 927 | 770; 692 |
| larger discards | 264, with 65 MB; 253, with 56 | 23, with 7 MB; 22, with 6 |

Rewrites double the commits' p99. With no journal, the file system discards a file's blocks inside the call that frees them, and each discard takes about 0.4 ms.
Most of the device's other requests come from flushing 600 small families every few seconds, which goes on while rewrites are paused.

## Each change by itself

For `main-job`, each figure is the median of 14 windows' write p99, in ms. The four runs are in the same order in each row, and the second and fourth had huge pages.

| | four runs | verdict |
| --- | --- | --- |
| as it was | 3.99; 4.18; 3.13; 3.30 | |
| **[a semaphore for each thread](bugs/27.40-a-loop-waited-for-a-background-thread.md)** | 3.31; 3.41; 2.60; 3.42 | Kept. The rows below have it |
| no file is ever freed | 3.27; 2.93; 2.44; 2.63 | The most that freeing more gently could gain: 1 to 23% |
| cuts of 128 KiB, not 512 | 3.56; 3.57 | No gain |
| cuts of 8 MiB | 4.06; 3.82 | Worse |
| no warming after a rewrite | third and fourth: 2.97; 3.52 | No gain |
| tenants' slices lifted | likewise: 3.06; 3.50 | No gain, and p99 over all windows was 29 and 25, not 3.5 and 5.6 |
| no polling | 3.86; 4.34 | Worse, though a request took 363 us of CPU, not 443 |
| rewrites paused | 3.06; 2.33; 1.77; 1.70 | From 4 to 6 later windows |

Over all of a run's windows, the semaphores took p99 from 6.1, 45, 12 and 4.5 ms to 4.0, 4.5, 3.5 and 5.6. At 20,000 of the writing mix, the windows' median p99 went from 11.8, 7.8, 8.3 and 7.4 to 8.4, 4.9, 10.4 and 6.4.
The reading mix showed no gain.

Before that fix, one run of each workload tried two more. Neither showed a clear gain.

| windows' median p99, ms | `main-job` | 25,000 of the writing mix | 90,000 of the reading mix |
| --- | --- | --- | --- |
| as it was | 4.41 | 18.4 | 6.9 |
| background threads in `SCHED_IDLE` | 4.09 | 23.4 | 9.1 |
| always poll | 5.39 | 17.9 | 5.6 |

Three more were tried flat out, in thousands a second.

| | the writing mix | the reading mix | verdict |
| --- | --- | --- | --- |
| as shipped | 45; 46 | 229 | |
| turns end after 150 us, and commits go first | 49; 43 | 192 | Nothing clear |
| no polling | 40; 34 | 160 | Worse |
| huge pages for the heap | 51; 47 | 201 | See below |
| those, with short turns | 55; 49 | 227 | Nothing clear |
| those, with no polling | 49; 48 | 187 | No gain |

**Huge pages** took the writing mix's p50 at 20,000 from 2.5 and 2.7 ms to 1.8 and 2.1. But the main job gained nothing, and its hosts held 651 to 683 MiB each, not 273 to 352. So they stay off.
They were turned on by `MIMALLOC_LARGE_OS_PAGES=1`.

## What is left

The mended tracer, on the optimized program, in one run of 8 s each. These are percentages of the slowest 1% of requests.

| the longest hold | `main-job` | 25,000 of the writing mix |
| --- | --- | --- |
| a slow commit, beside discards | 59 | 78 |
| a slow commit, beside writes of metadata | 7 | |
| a commit's thread waited for a core that a background thread had | 14 | 8 |
| the same, behind the kernel, the load generator or `perf` | 11 | |
| the load generator waited for a core | 5 | |
| a long turn | under 1 | 10 |
| a blocked loop | under 1 | under 1 |

The tracer names discards whenever they cover a third of a slow commit, and a device that stalls slows both. So those shares are upper limits.
Freeing nothing at all gained the main job up to 23%, and the writing mix at 20,000 nothing clear: 9.6, 6.7, 8.1 and 7.2 ms, against 8.4, 4.9, 10.4 and 6.4.

## The optimized build, and earlier versions

One VM ran them in turn, three times, and was short of processor time in the third. The cases were cut short: a mix ran for 2 to 3 s after a warm-up of 2 to 5, and `wide` and `cold-1kb` had `--window 12`.
`cold-1kb` had three replicas, and only 4.6 to 5 times more data than memory. "Merged" is fefd8cb3 with a few later fixes and the semaphores, before shards. Rates are in thousands a second.

| | 15675624 | merged | merged and optimized |
| --- | --- | --- | --- |
| the writing mix, flat out | 53; 52; 56 | 44; 44; 43 | 53; 57; 43 |
| its p99 at 20,000, ms | 6.4; 8.7; 11 | 12; 22; 11 | 7.3; 6.6; 12 |
| the reading mix, flat out | 193; 181; 144 | 206; 134; 181 | 203; 226; 156 |
| its p99 at 80,000, ms | 22; 27; 240 | 22; 14; 17 | 32; 9.6; 110 |
| `wide`, geometric mean | 127; 122; 122 | 125; 115; 111 | |
| its direct writes | 103; 94; 101 | 99; 88; 84 | |
| its `SET`; its `GET`, medians | 75; 150 | 66; 150 | |
| cold `GET` | 78; 71; 74 | 81; 69; 73 | |
| cold absent keys | 262; 229; 250 | 243; 263; 232 | |
| cold `HGETALL` | 2.8; 2.9; 2.6 | 3.2; 3.2; 2.8 | |
| cold `ZRANGE` | 1.6; 1.4; 1.4 | 1.7; 1.7; 1.2 | |
| cold `XRANGE` | 1.9; 1.8; 1.8 | 2.1; 2.0; 1.3 | |

**The profile gains 1.2 times** in the median of the writing mix, and 1.1 in that of the reading mix, whose runs differ by more than that. It was trained on neither.

**The merge keeps reads and cold reads within a tenth, but not small writes.** The writing mix has 0.83 of 15675624's rate, and `wide`'s writes 0.87. Of `wide`'s 73 kinds, 24 are under 0.9, and the worst are
`XADD` with `XREADGROUP` (0.64) and `EVAL` (0.67). The likely cause is that [rounds](rounds.md) were left out, since they joined such writes. That was not tested by itself, and the fixes of 0.5 and 0.6 came in too.

| the main job, for 5 s in each state | 0.5 (1509e6ae) | merged and optimized |
| --- | --- | --- |
| flat out, rewrites running, for 2 s | 78; 78; 61 | 129; 99; 99 |
| write p50, rewrites running, ms | 1.8; 1.7; 1.9 | 1.4; 1.5; 1.3 |
| write p99, rewrites running | 29; 6.0; 5.6 | 4.8; 4.8; 4.3 |
| write p99, paused | 3.8; 2.5; 2.9 | 3.7; 5.1; 2.0 |
| the median second's p99, running over paused | 1.4; 1.9; 2.0 | 2.8; 2.3; 1.8 |
| CPU for each request at 10,000, us | 394; 404; 399 | 469; 474; 475 |

**The code for shards costs a host with one shard no clear rate.** In five alternating pairs of plain builds, flat out, 92a4dc99 lacks it and 0c4174f1 has it, with other changes.

| median and range | 92a4dc99 | 0c4174f1 |
| --- | --- | --- |
| the writing mix, for 6 s | 44.8 (38.1 to 48.3) | 44.4 (42.9 to 47.8) |
| its CPU for each request, us | 123 (116 to 142) | 131 (129 to 135) |
| the reading mix, for 3 s | 180 (156 to 202) | 175 (168 to 182) |

## What stands in the way

**The main job misses its 1.25.** By the windows' medians, rewrites made its p99 1.1 to 2.0 times as long in the four runs with switches, and 1.8 to 2.8 in the last three. Faster code shortens the paused tail as well.
The device spends about a tenth of its time on rewrites' large writes (437 of 0.2 ms) and another tenth on their discards (264 of 0.4 ms). A write waits for three commits on it, so far more than 1% of writes meet one.
Meeting just one adds 0.2 to 0.4 ms to a p99 of 1.8, so the limit here is about 1.15 to 1.25. With nothing freed, the four runs gave 1.1, 1.3, 1.4 and 1.5.

Next to try are a disk for each host, a file system without `discard`, and fewer small files: the hosts free about 900 a second.

**The writing mix misses too.** Its p99 passes 10 ms at about 20,000 to 25,000 a second, as before; the full search was not run. Its loops are full at 45,000 to 55,000, so three times the rate needs a shorter path for a write, or more loops.
In a profile on a busy machine, sending took 16% of a loop, looking keys up 11%, receiving 6%, following 5%, and waking pools 3%.
