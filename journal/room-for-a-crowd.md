# A fourth try at waves: one formula for a crowd's room

**The problem.** Through five waves Neap is 0.07 to 0.1 late and wastes 1.3%, where [an ideal scheduler](ideal-scheduler.md) is on time for under 2% (10.61). After one large wave it is early for nothing, and wastes 7% (10.60).

**The outcome.** A simpler rule takes a third off that lateness and a point off that waste. But it wastes 2.5% in one test of the promise on waste, so it was not kept. [The patch](room-for-a-crowd.patch) applies to 92a4dc99.

All runs are of `neap simulate`, on 500 databases and a pool of twice the load unless a row says otherwise. Lateness is in intervals.

## A time for each refused job

A worker that knows its queue could tell a refused job when to come back. That can't lower a peak (7.13, 7.14, 17.20), since demand counts each job at its first ask, admitted or not.
It can only shorten the time that the pool is idle, or busy with the wrong job.

To see how much that is worth, refused jobs asked again after 0.0003 at most, where they now wait up to 0.01. Five waves were then 0.070 late in place of 0.077, on seeds 1 and 2. So it was not built.

## The rule

Today the last slice of a crowd of size `c` goes `(c - 0.04) / 1.03` early. But a crowd's slices have left the usual load, so the pool has about `1 + c` to spare. The trial has

    room = (c - debt) / (0.87 + c + others)

- `debt` is the worker's overdraft of waste. It replaces the fixed 0.04, so the more a worker has spent, the more it leaves to be late.
- `others` is half of the load of tenants with other intervals, over that of the crowd's own, and at most 2.
- A debt is repaid between waves unless it is over 4.5%, where rationing begins. Today repayment stops at 1.3%, which is why waste is left unspent while rewrites are late.

What each part gave by itself, as the mean of two or three of seeds 1 to 3:

| rule | five waves on 30%: lateness, waste % | on a third | one wave on 44% |
| --- | --- | --- | --- |
| as it is | 0.077, 1.26 | 0.096, 1.27 | 0.006, 7.09 |
| debts are always repaid | 0.039, 1.82 | 0.041, 2.14 | no change |
| and the room is `c / (1.03 + c)` | 0.045, 1.70 | 0.049, 2.04 | 0.016, 6.26 |
| and it is `(c - debt) / (0.87 + c)` | 0.046, 1.71 | 0.059, 1.87 | 0.023, 6.08 |

`others` took two waves on mixed intervals from 2.11% to 1.86%, and their lateness from 0.009 to 0.027.

Repaying always lets waves of 40% waste 2.05%, and 2.4% in `Adviser.WavesThatKeepComingAreRationed`. By a reading of the code, a worker counts waste against all rewrites, bursts included, while the measure counts it against periodic ones.
So under waves its budget of 1.88% is really more. Hence the limit of 4.5%. Repaying at three quarters of the rate instead left five waves 0.054 to 0.059 late.

## On fleets that it was not tuned on

Seeds 101 to 106, run once. Each pair is the mean and the worst.

| scenario | lateness today | in the trial | waste % today | in the trial | worst peak: today, trial |
| --- | --- | --- | --- | --- | --- |
| five waves on 20% | 0.042, 0.050 | 0.029, 0.035 | 1.06, 1.26 | 1.34, 1.40 | 5.6, 3.2 |
| on 30% | 0.088, 0.104 | 0.055, 0.061 | 1.28, 1.36 | 1.75, 1.84 | 6.1, 5.5 |
| on a third | 0.101, 0.111 | 0.092, 0.109 | 1.29, 1.39 | 1.53, 1.91 | 5.7, 7.5 |
| two waves, on a pool of 1.65 | 0.038, 0.042 | 0.044, 0.051 | 1.59, 1.85 | 1.52, 1.70 | 4.6, 2.6 |
| two waves on three intervals | 0.016, 0.024 | 0.028, 0.031 | 2.04, 2.30 | 1.91, 2.10 | 5.9, 5.4 |
| on two that differ by 3% | 0.014, 0.016 | 0.017, 0.025 | 1.68, 1.89 | 1.38, 1.53 | 3.3, 3.2 |
| one wave on 44% | 0.008, 0.020 | 0.022, 0.033 | 7.09, 7.43 | 6.03, 6.36 | 3.5, 3.3 |

On the seeds that it was tuned on, five waves on 30% were at most 0.050 late. So that aim was met only by tuning.

Today's rule is 0.104 late on one of these seeds, where 0.1 is promised for waves of up to a third of the data. What share of the data those waves held was not checked.

## Why it was not kept

`Simulation.BurstsWasteLittleWhetherScatteredOrInWaves` wastes 2.53% with it. That test judges five intervals that hold four waves, each of about 34% of the data. Waste under 2% is promised, and lateness on a full pool is not.
The simulator's other 48 tests pass. `Adviser.MakesRoomForAWave...` states the old formula, and would have to change. Nothing was run on 24,000 databases, or on real processes.

## What to try next

- The formula with today's rule for repaying. It should keep the gains of the last four rows, which are 10.60's, and leave 10.61 as it is. It needs all of `targets`, above all the smallest pool for two waves.
- Count a worker's waste against periodic rewrites alone. Its budget would then mean what it says, and it might always repay, with no rationing.
