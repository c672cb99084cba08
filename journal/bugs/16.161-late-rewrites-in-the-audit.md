# 16.161: late rewrites in the audit

This is a limit of intervals of seconds. [The experiment](#starving-a-cluster-on-purpose) at the end shows why.

**How it showed.** Seed 14305 of [the audit](../audit.md#the-fifteenth-audit-partitions-rewinds-and-live-imports), on 55c69e92 and from 0.3, broke B4, B5, B9, P1, P2 and P8.
The interval was 8 s, so a file may live for 13.4 s. 27 copies of 10 files of `hot` and `packed` lived longer: the worst with no fault in its life, for 20.4 s.
Markers outlasted their deadlines 43 times, by up to 5.1 s. Every file went in the end, no claim was false, and no answer was wrong.

**What points to a shortage of CPU.**

- The machine's load average was about 85, on 32 cores.
- All misses came between 330 and 450 s. The median write then took 66 to 80 ms, against 8 to 31 ms in the first 300 s.
- `db verify`, which does not use the pool, took up to 16 s. In five other runs it took under 6 s.

**What left it in doubt.**

- The audit's own test of starvation, a sleeper that wakes late, saw nothing. But the scheduler favours sleepers. In two later runs, the hosts' loops waited for a core for a quarter of the time.
- Those runs, on 77973ae5, kept every deadline all the same. One had this seed.
- Seed 14303, on 2899c032, had the same memory and sync time, and writes almost as slow, and kept every deadline.
- Between those commits, busy hosts began to poll, and an engine's chores to share one allowance in each turn of the loop. Either could slow background work when turns are long.

## Starving a cluster on purpose

Three hosts, two workers and etcd were pinned to two cores, beside more and more busy loops. One database had an interval of 8 s, slices of 512 KiB, 6 MB of rows that were being overwritten, and hashes that expired.
Each row is one run of 40 s. A pair is the median and the worst, in seconds.

| busy loops | a write | a rewrite, from ask to finish | worst lateness | version 0.3: a write | a rewrite | worst lateness |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0.002, 0.05 | 0.06, 0.21 | 0.2 | 0.002, 0.08 | 0.07, 0.40 | 0.4 |
| 4 | 0.016, 0.17 | 0.22, 0.87 | 0.9 | 0.017, 0.19 | 0.29, 0.76 | 0.7 |
| 16 | 0.14, 0.30 | 1.6, 3.4 | 3.4 | 0.12, 0.49 | 1.9, 3.4 | 3.5 |
| 48 | 0.56, 1.2 | 12, 19 | 21 | 0.49, 1.3 | 15, 19 | 23 |

A shortage of CPU is enough by itself. A rewrite is a chain of messages, syncs and commits, each of which waits for a core, and takes as long as 12 to 35 writes. Nothing was refused.

Version 0.3 has no feedback pace, no polling and no shared allowance for chores, and is no better. So this load clears all three. Nor could the pace do it: it holds no piece past its errand's due time, here 80 ms.

At an interval of 20 minutes, 65 s are allowed, which is three times the worst row.

**Not shown.** The audit was 12 s past the interval at a median write of 80 ms, which is about four times what this table suggests. It has many more slices and databases. An audit on two cores with two busy loops was so starved that writes stopped, and was ended before its verdicts.
