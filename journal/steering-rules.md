# The steering rules that were tried

Unless it says otherwise, each figure is from `neap simulate` with seed 1: 4,000 databases of three
families, sigma 2, 333 TB in 2 GiB slices, 50 workers, a pool of 2x. That fleet's converged peak is
1.05. Peaks are over the ideal bin, and a list gives one for each interval. Most rows change one part
of the rule as it then stood, so they show what that part is worth.

## How much of the gap
| fraction | all new: peak, lateness | first interval with waste under 2% | ages spread: peak |
| --- | --- | --- | --- |
| 0.33 | 3.08, 0.19 | 7 | 1.66 |
| 0.5 | 2.04, 0.025 | 5 | 1.51 |
| **0.6** | 1.71, 0.001 | 4 | 1.63 |
| 0.75 | 1.38, 0.001 | 4 | 1.94 |
| 0.9 | 1.16, 0.001 | 3 | 2.58 |
| 1 | 1.05, 0.001 | 2 | 5.40 |

A herd wants a large fraction, since it lands on `1 / f`. A spread fleet wants a small one, since its
half a rewrite is extra work. Both fit under 2x from about 0.55 to 0.75.

## Switching on
Firing missed triggers after a short wait peaked at 2.73. On paper, leaving them to their deadlines can't get
under 2 with any fraction: at the start they add one average load to the steered ones. Scaling each
step by the part of the cycle that is left gave 1.63.

That is not enough at sigma 2.5, where one family may hold several percent of the fleet and be due in
the first hours. So the fraction also falls with the room, to some least value. Of 30 fleets of 24,000
databases, in 8 GiB slices, this many passed 2.0:

| least fraction | sigma 1.5 | 2 | 2.5 |
| --- | --- | --- | --- |
| 0.6 | 0 | 4 | 15 |
| **0.45** | 0 | 3 | 9 |
| 0.3 | 0 | 1 | 11 |
| 0.15 | 30 | 26 | 27 |

This is still open. A gentler start lowers the background but narrows the lump, and a later bulge
grows. No rule that is never late can help a family whose share is more than twice its room.

A fluid model of the first interval gave the limits. With a fraction `f`, small families start at
`-ln(1 - f) / f`, and a family of share `s` and room `r` adds `s / (f r)`. So it fits under 2 if
`s < (2 f + ln(1 - f)) r`, which is greatest at `f = 0.5`: 0.31 r. A rule that is blind to size has nothing
left to gain. One that is not can let a family's slices beyond the first K use more of their room. Of 200 fleets
of 72,000 families, this share passed 2.0:

| least fraction | sigma 1.5 | 2 | 2.5 | sigma 2, slices 16 times smaller |
| --- | --- | --- | --- | --- |
| the floor: a central planner that is never late | 0% | 1% | 6% | 1% |
| **0.45** | 0% | 6% | 34% | 6% |
| 0.5 | 0% | 8% | 31% | 8% |
| 0.35, and 0.75 beyond K = 1,024 | 0% | 3% | 23% | 11% |
| 0.35, and 0.75 beyond 4,096 | 0% | 4% | 21% | 6% |
| 0.3, and 1 beyond 4,096 | 0% | 3% | 19% | 20% |
| 0.35, and 0.75 beyond 16,384 | 0% | 4% | 25% | 3% |

None was built. The best still fails one fleet in five, and raises the usual peak from 1.67 to 1.78. Its K is fitted
to one fleet's size, which an engine does not know. And the families at fault would not fit on a host: with none
over 5 TB, 8% of fleets at sigma 2.5 fail under the shipped rule, and the best of these makes that 6%.

## After an outage
| | power loss of 0.1 | power loss of 1 | pool dead for 0.5 |
| --- | --- | --- | --- |
| random waits, steer back by the fraction | 1.65, 2.58, 1.92, 1.51 | 2.20, 1.75, 1.22, 1.13 | 1.05, 1.55, 1.29, 1.12 |
| random waits, take the delay back | 1.65, 1.05 | 2.72, 1.05 | 1.05, 1.05 |
| waits by phase, steer back by the fraction | 1.82, 9.84, 3.49, 1.68 | 1.84, 14.3, 3.94, 1.91 | 1.05, 1.55, 1.29, 1.12 |
| **waits by phase, take the delay back** | 1.82, 1.05 | 1.84, 1.05 | 1.05, 1.05 |

Each half fails alone. Waits by phase mirror the slices' order, so going part of the way back folds
them onto one point. Random waits make slices go twice within the catch-up. Together they are flat, and
waste less after the long outage: 10% in each of two intervals, against 18% and 24%.

With a longest wait of 0.25, a power loss of 0.7 peaked at 4.07 and was 0.38 late; with 0.5, at 2.11 and
0.53; with 0.57, at 1.83 and 0.57.

[Slow returns, and a second outage](slow-returns.md), have a page of their own.

One case stays bad: 100,000 databases of a single slice, all new and due at the very moment of their
return, peak at 3.69. Each can prove only a short outage, and takes a short window.

## Bursts
Bursts on each family every 1.5 N:

| drift | waste | peak, sigma 2 | peak, sigma 2.5 |
| --- | --- | --- | --- |
| 0.01 | 0.5% | 2.40 | 4.60 |
| **0.03** | 1.5% | 1.41 | 2.11 |
| 0.035 | 1.7% | 1.31 | 1.91 |
| 0.05 | 2.4% | 1.23 | 1.73 |
| 0.6 | 18.6% | 1.02 | 1.07 |

Drift alone never undoes one burst on the whole fleet. The hard part was to undo that without paying
for every wave of many. "Crowded" below is the share of a worker's recent offers that found no free
slot. Waste is the mean of intervals 10 to 20.

| a drifting slice steers again | one wave on all: peak 8 intervals on | waves on 30% every 1.5 N | on 50% every 2 N |
| --- | --- | --- | --- |
| never | 2.22 | 1.0% | 1.1% |
| when crowded | 1.05 | 9.5% | 10.1% |
| when crowded, after 3 quiet rewrites, or 25 if hit twice | 1.20 | 2.5% | 2.2% |
| the same with 4 | 1.25 | 2.5% | 2.0% |
| **after its flood, and 2.5 N of calm** | 1.05 | 1.0% | 1.1% |

The guess was that a slice's own history would tell one wave from many. It can't: when each wave hits
different tenants, most slices see only one. The workers see them all. Crowding was also the wrong
sign, because the front of a herd meets a calm pool and stays behind. The first design, to judge the
pool at the time of the burst, was dropped on paper: a burst that the pool isn't charged for shows it
nothing.

## Retries and admission
| longest retry wait | lateness, pool dead for 0.5 | refusals for each rewrite | lateness, pool of 1.05x |
| --- | --- | --- | --- |
| 0.01 | 0.510 | 3.75 | 0.016 |
| **0.03** | 0.526 | 1.52 | 0.029 |
| 0.06 | 0.555 | 0.96 | 0.060 |

Letting an early job wait for half the time to its deadline cut refusals on the 1.05x pool from 8.3 to
3.9 for each rewrite, with the same lateness. When a dead pool returns, the busiest N/1000 of retries
is 1.1 to 1.5 times their mean after outages of 0.05 or more. After 0.02 it is 3.9 and after 0.01 it is
8.3, because the few retries are soon over (1,000 databases).

To stay within 3 times the mean of 0.05 N, retries must go on for 0.017 N after the pool is back, however short its
outage. So the very first wait would have to be long. Each cell is that ratio, then the busiest bin over the usual
rate of first asks:

| first ceiling | dead for 0.002 | 0.01 | 0.02 | 0.05 | lateness: a pool of 1.05x | a catch-up on 1.8x |
| --- | --- | --- | --- | --- | --- | --- |
| **0.002** | 25.7; 1.2 | 8.3; 2.9 | 4.0; 4.0 | 1.4; 5.8 | 0.004 | 0.575 |
| 0.008 | 8.4; 0.4 | 6.8; 1.5 | 3.9; 2.3 | 1.5; 4.2 | 0.018 | 0.585 |
| 0.03 | 3.3; 0.1 | 2.3; 0.5 | 2.5; 1.1 | 1.6; 3.0 | 0.031 | 0.598 |

The last row nearly meets the target, but one refusal then uses up a catch-up's whole margin. The misses are no herd:
each is smaller than the retries that pass after 0.05, and far below the 22 after 0.3. So the ceiling stays. Waiting
long only when no worker answers was dropped on paper: with half the workers dead, a quarter of all asks would.

With 300 databases, 16 workers and jobs of up to 0.02 N, converged lateness was 0.101. Having the first
worker take a job only into a free slot made it 0.056. A real worker has a slot for each core, which
under a rate cap would only slow its most urgent job, so a capped one uses three.

## The other policies
| | converged peak | all new: peak in interval 6 | waste, quiet | waste, bursts | 3 intervals after a long outage: peak |
| --- | --- | --- | --- | --- | --- |
| fixed 0.04 | 1.19 | 2.28 | 1.4% | 1.9% | 3.16 |
| **fixed 0.33** | 1.04 | 1.17 | 0.4% | 12.2% | 2.71 |
| fixed 0.6 | 1.05 | 1.04 | 0.0% | 18.6% | 2.17 |
| fixed 1 | 1.05 | 1.05 | 0.0% | 26.5% | 1.05 |
| jitter 0.04 | 1.24 | 2.04 | 2.0% | 2.0% | 2.07 |
| **jitter 0.25** | 1.26 | 1.81 | 12.5% | 12.8% | 1.95 |
| jitter 0.5 | 1.42 | 1.40 | 25.0% | 26.4% | 1.44 |

No setting wins every column, so the comparison uses the middle ones. Given Neap's fan of slices, the
fixed rule converges as flat as Neap's does. Given Neap's admission, every policy keeps a converged
fleet on time with almost the ideal pool, because refusing early work turns it into none. The gain from
the rule itself is in waste, and in what happens after an outage.

The guess was that sizing the pool through each failure would show the factor of two that a converged fleet
does not. [It does in one case of seven](../docs/scheduler.md#the-smallest-pool), and in one the rule loses by four.
That loss follows from the bound on waste. For a wave on 30% to be on time on a 2x pool, its slices must spread
over about 0.18 N, which wastes 9% of each. A slice can't tell a wave from a burst of its own, so every burst would pay that.
[Saving up the drift](mass-bursts.md) later cut the loss to two and a half.

## The drill
`python3 -m tools.drill`: 1,000 databases, three hosts, eight workers at 2x, on a machine whose 32 cores
and one disk were oversubscribed by other work. All three runs read every key back.

| run | first interval: peak, waste, lateness | later intervals: peak | worst later lateness |
| --- | --- | --- | --- |
| N = 20 s, 151 MB, disk, 4 intervals | 2.27, 15.8%, 0.589 | 1.38 | 0.306 |
| its simulation | 2.10, 15.4%, 0.574 | 1.32 | 0.006 |
| N = 40 s, 602 MB, disk | 1.97, 15.0%, 0.572 | 1.15, and 1.42 once | 0.139 |
| the same in memory | 1.98, 15.1%, 0.570 | 1.15 | 0.001 |
| their simulation | 1.95, 15.1%, 0.571 | 1.12 | 0.001 |

Where they differed:
- **Lateness.** In both runs on disk, all jobs slowed from tens of milliseconds to 3 to 7 s for a few
  seconds, with no refusals. In memory that never happened, so it was the shared disk, which the
  simulator leaves out. Asks then came up to 4.4 s after their deadlines, which fits a large database
  at its limit of 64 jobs, and made the 1.42. The next interval was flat again.
- **The first interval's bytes** were 1.36 fleets against 1.43 in the first run. Time counted from the
  start of `neap up`, before any database was back. It now counts from the first ask.
- **Refusals:** none against 198. A real worker may catch up 50 ms of unused
  rate, which here is about four jobs. The simulation with four more places in each queue refuses 19.
- **The peak** is 0.03 higher. The real fleet has other phases, and fewer slices, of unequal
  sizes: 15,600 against about 19,400.
