# Merging series that expire

**Problem.** Harbor's pool needed 1.63 times its periodic rewrites for metrics that are kept a month, and 20 times for a day. The targets were 1.3 and 10.
Neither is met: the figures are now **1.51 and 15.6**.

## The limit

A day's retention takes in seven fleets a week, so 10 means that the pool reads each byte 1.4 times. In a large database, runs of about 2 MB reach a slice of up to 1 GiB.
So about 500 are alive at once, and merges must make them into the few that a read can afford.

With room for k runs, g finished groups and y = k - g others, merging each byte once holds g × y of those runs, and twice holds g × y² / 2.
For k = 16 that is 64 and 300. For k = 32 it is 256 and 2,400. **The pool's work is set by the runs that a read may ask.** Every run has a part of every series, so a scan reads from each.

## Options

From `src/model/churn.cc`, weighted by the sizes in `examples/metrics.json`. Each cell is the pool's work, and the mean runs in a slice.

| merge past so many runs; groups in a lifetime | a day | a week | a month |
| --- | --- | --- | --- |
| before: 10 to 12; 2, and only for lives under an interval | 20.2, 9.9 | 3.92, 9.5 | 1.62, 8.6 |
| 16; no groups | 18.5, 12.2 | 3.26, 12.0 | 1.50, 11.0 |
| 16; 2 | 16.7, 12.7 | 3.16, 12.1 | 1.50, 11.0 |
| **16; 4** | **15.7, 13.6** | **3.10, 12.5** | **1.50, 11.0** |
| 16; 6 | 15.9, 14.2 | 3.08, 13.0 | 1.50, 11.0 |
| 12; 3 | 19.2, 10.6 | 3.67, 10.2 | 1.62, 9.3 |
| 20; 3 | 13.3, 15.3 | 2.73, 14.7 | 1.46, 13.0 |
| 32; 3 | 10.6, 24.4 | 2.33, 21.8 | 1.36, 17.9 |
| 48; 3 | 7.5, 32.9 | 1.97, 28.9 | 1.34, 24.1 |

The last four rows chose runs by the entropy of their sizes. The guess was that this would beat the total over the largest. At 16 runs it made under 1% of difference, so it was dropped.

A day's 10 costs scans two and a half times the reads. Sixteen runs cost them 37% more, and stay under the 18 at which a pile counts as urgent. Smaller groups also expire sooner:
a day's files are 1.16 times the live data, from 1.25. For a year the gain was 1%, for a quarter more runs, so lives of over eight intervals keep the ordinary policy.
So does a live import, whose keys must not expire from its files.

The rule for dropping a run has not changed: all of it has expired, and no older run can hold its keys.

## The engine

`retention MEMTABLES 1 LIFE`, once each. The pool's input for each byte sent, and the mean runs in a slice:

| memtables alive; life in intervals | 8; 0.15 | 16; 0.15 | 30; 0.15 | 48; 0.15 | 100; 0.15 | 120; 4.3 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0, 8.6 | 0.89, 7.0 | 1.04, 7.6 | 1.35, 8.9 | 1.96, 8.0 | 6.29, 5.6 |
| now | 0, 8.6 | 0.36, 13.5 | 0.85, 11.6 | 1.01, 11.0 | 1.38, 13.3 | 5.83, 7.5 |
| the model | 0.16 | 0.38 | 0.84 | 1.14 | 1.41 | 5.60 |

The model counts a periodic rewrite, 0.15, that the engine is spared when all runs leave in time. The time that reads take was not measured.

## Weighed, not built

| option | why not |
| --- | --- |
| Send parts of up to 4 MB through a taller top, or fold more | The host then does the merge that the pool is spared. And a read asks the top's runs too: by the sums above, the same number of runs holds more in the slice |
| Larger memtables | They lengthen a failover's replay |
| Have a rewrite put what expires within the next interval into a run of its own | A month's rewrites read 0.23 of expired bytes, so without this its floor is about 1.34. With it, 1.28. It saves reads and no writes, and a job would need two outputs for each range of keys, in the compactor, its patches and the installer. It is the next step |

## Real processes

`make bench BENCH=metrics-month` keeps 600 MB of 1 KB points for 30/7 intervals of 3 minutes, with TLS. One run, on a very busy machine, checked 104,746 answers. The pool did **1.29** times the periodic rewrites' work, where the simulator gives 1.18 for that fleet.
That does not meet Harbor's target: this tenant has ten or so slices, so each flush gives them far larger runs than Harbor's get. Workers read 621 MB for each CPU-second.

**A day has no valid figure on real processes** under this policy. A run with 1 GB alive gave 0.63 against a simulated 1.03, but its writer ended a whole retention behind, so points arrived expired. That size also holds only 15 memtables, which hardly need merging.
Harbor's 15.6 needs hundreds, and a writer that is not in Python. The case was not kept.
