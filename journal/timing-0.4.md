# Timing the growth work

It was to be version 0.4, and this page and its neighbours call it that. It was [merged into 0.6](merging-the-growth-work.md) instead.

These are the runs behind [the figures before 0.6](figures-before-0.6.md). Each commit had a fresh 32-vCPU VM. Version 0.3 is c50e703, and the baseline 5e6c4b9.
"Waited" is the seconds that the VM's processors waited for its host's, for each batch of cases.

| commit | cases | waited |
| --- | --- | --- |
| 1483aea | `flood`, `idle`, `kill-300`, in turn with 0.3 | 0.63, 0.10, 1.58, 0.11, 0.29 |
| | `pace-backup` and `pace-restore`; busy rewrites; `beside-twice`; `beside-periodic` | 1.62; 6.36; 0.40; 0.43 |
| 40aeebc | `full-host`; `ingest-1kb`; `cold-100b`; `cold-1kb`; `pace-clone` and `pace-import` | 0.22; 0.86; 1.57; 0.44; 0.31 |
| 2c8b32b | `main-job`, first round; `wide`; `mixed`; `idle` | 1.60; 0.56; 2.96; 1.18 |
| | `archive`; `main-job`, second round | **288; 139** |

## Against earlier versions

Every run is shown, in order. Time allowed two rounds of the main job, not three, and the second lacks the baseline.

| | baseline | 0.3 | 0.4 |
| --- | --- | --- | --- |
| `main-job`: operations a second, rewrites running | 83,097 | 129,702, 125,012 | 123,091, 52,574 |
| the same, paused | 85,298 | 128,401, 139,463 | 139,998, 144,703 |
| rewritten per worker CPU-second (MB) | 157 | 393, 370 | 376, 298 |
| write p99, running (ms) | 5.66 | 4.95, 5.95 | 5.09, 33.1 |
| write p99, paused (ms) | 4.51 | 2.19, 3.23 | 2.12, 2.38 |
| read p99, running (ms) | 1.47 | 1.96, 2.08 | 2.83, 29.4 |
| `flood`: the quiet tenant's write p99 (ms) | | 2.52, 2.23, 2.68 | 3.05, 3.90, 4.46 |
| its read p99 (ms) | | 1.57, 1.31, 1.38 | 2.07, 2.28, 2.96 |
| the flood, in thousands a second | | 190, 183, 195 | 220, 224, 208 |
| `kill-300`: longest write pause (ms) | | 371, 479, 418 | 278, 273, 288 |
| `idle`: memory for a replica (KiB) | | 37.2, 37.9, 38.5 | 50.2, 49.2, 48.9 |
| a host's CPU with none (ms a second) | | 4.92, 4.80, 4.43 | 5.28, 5.50, 5.57 |
| with 1,000 | | 6.83, 23.4, 93.4 | 44.0, 70.9, 124 |

The main job is no faster than in 0.3. Failover is faster. **A flood's neighbour is worse off, and an idle replica takes more memory.** Neither was profiled.
The guess that unfinished purges explain the idle CPU was wrong: the last run waited for them, and was the highest. The cause is not known.

## What failed

- **`full-host` lost its host during the fill (17.120),** so there is no run of 30 GB. On another machine, 1483aea at default settings in a cgroup of 1 GiB was killed for lack of memory
  within 4 s, when 96 connections sent `MSET`s of four 16 KB values to 24 tenants. Version 0.3 bore that for the 12 s that it was watched, with a peak of 399 MB. Each ran once, on a busy machine.
- `beside-periodic` failed its own check: the old files were still there 85 s after the weekly rewrite came due. That is far within the promised time, but the cause is not known.
- `pace-clone` failed once, because its plain copy listed a half-written file. The benchmark now passes over those.
- `ingest-100b` ran out of time. Rewrites on idle hosts, repairs and moves were not timed again, nor were `wide` and `mixed` for 0.3.

## A first look at 17.120

The guess was that 24 equal tenants raise each other's share of the memory for unflushed writes. Capping that share changed nothing: in the 1 GiB group the host held 605 MB before and 486 MB after, each with under 80 MB of log entries.
Neither run was killed, on a busy machine. Most fresh pages were touched by the threads that build blocks, in `PatchBuilder::Append`, so the output of many flushes at once was the next suspect. [That was wrong too](bugs/17.120-huge-pages-that-were-mostly-empty.md).
