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

## What stands in the way

**The main job misses:** rewrites make its p99 1.1, 1.5, 1.5 and 2.0 times as long, in those four runs. With nothing freed it would be 1.1, 1.3, 1.4 and 1.5.
The device spends about a tenth of its time on rewrites' large writes (437 of 0.2 ms) and another tenth on their discards (264 of 0.4 ms). A write waits for three commits on it, so far more than 1% of writes meet one.
Meeting just one adds 0.2 to 0.4 ms to a p99 of 1.8, so the limit here is about 1.15 to 1.25. A disk for each host would have a third of that work.

**The writing mix is limited by its loops.** At 25,000 a second, traced, they spent 17 of their 24 s in turns of over 0.25 ms, and flat out they do only twice that rate. No step of a flush or a rewrite stood out in those turns.
In a profile on a busy machine, sending took 16% of a loop, looking keys up 11%, receiving 6%, following 5%, and waking pools 3%. So that rate needs a shorter path for a write, or more loops.
