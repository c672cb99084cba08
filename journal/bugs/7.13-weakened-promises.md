# Promises that were weakened, and bounds that other scenarios passed

This covers bugs 7.13 and 7.14, as far as they concern the scheduler. Times are in intervals, and loads are over the average.

## Kept as they first stood

- **Under 2% is waste, once the fleet has converged.** That holds with no bursts, and with bursts that come one by one, however often. "About 2%" came from spans that hold a wave, after which the fleet is not converged.
- **A catch-up peaks at 2.** The 2.1 "through twelve outages" was one scenario's aim. That scenario is under 2, and its target is now 2.

## What no scheduler can keep

**A peak of 2.1 and the bound on lateness, through any twelve outages.** After a loss of 1, the whole fleet must be rewritten in the time that the pool is open before the bound. Twelve outages of 0.05, each
a moment after the last, move that bound to 0.85 and leave 0.25 of it open: a peak of 4. Deleted data has a deadline and a pool can refuse, so the peak gives way. The promise excuses that much and no more.

**0.6 after an outage, under office hours.** A pool of twice the load needs half of its open hours for one fleet. If it is closed mon-fri 08:00-18:00, and the power returns on Monday at 08:00, those take until Friday evening: 0.64.
The bound holds in the time that the pool is open.

**Flat, on time and under 2%, with an interval that is not a whole number of the hours' days or weeks.** Some stretch of one interval then has the fewest open hours, and the whole fleet must fit in it. A flat load
keeps that rate in all the others too, and what it does beyond one fleet there is waste.

**On time after a wave, for nothing.** A wave on a share `w` comes due together. A pool of 2 can do 0.1 of it late, so the rest must go early, which wastes at least `(w - 0.1)^2 / (2 (1 + w))`: 20% for the whole fleet.
To be flat again, the herd must spread over the interval, and so go half of one early on average. The 4.6% that was promised holds for a wave on 30%, and says so. [Waves that keep coming](../waves.md) can have their lateness
or their waste, and the waste was kept: each is then a herd that the pool must refuse.

**Deadlines that new office hours cover** can't be met by any order of work.

## Catch-ups of slices that are off their phases

Missed slices took turns by phase, which dovetails with the others only if those are at theirs. Peaks on 1,000 databases, seed 1:

| an outage of | 0.5 | 0.65 | 0.8 | 0.95 |
| --- | --- | --- | --- | --- |
| under bursts every 1.5 intervals: before, now | 1.98, 1.91 | 2.41, 2.05 | 2.51, 1.92 | 2.38, 1.89 |
| in a new fleet's first interval | 2.44, 1.94 | 2.47, 1.93 | 2.48, 1.92 | 2.45, 1.91 |

A long catch-up now stores how much of the cycle the database was there for: halfway between what its log and its oldest missed trigger say (format 3). Drifting slices leave room for the slices that went then. One that
is nearly at its phase takes its turn by where it will go next. `test_schedule_limits.py` and `Sequences.ANewFleetThatIsDarkForMostOfAnIntervalFitsThePool` test these.

Counting a database's own missed slices gave 2.56 for 2.66, since a burst hits a whole family. Going by the log alone gave 2.22 at 0.8, since an idle database seems to have been away for longer.

## What stays open

These are as 0.3 left them. [The last section](#bounds-that-were-proposed) has a bound for each.

**A catch-up beside a herd passes 2.** The herd from a wave peaks at 2 by itself. If it misses nothing and comes round in the window, the sum is up to 3.8. A fleet that has just begun to steer gives 2.4, and one that was
all due at once 3.0. A missed slice does not know where other databases' herd lies. Turns by trigger for all steering slices made these 2.8 and 3.9, and leaving them the room that drifting ones leave made them 4.1 and 4.4.
[A change of interval](8.50-a-change-of-interval.md) close to a long outage still gives up to 3.5. Lateness stays within its bound.

**Repeated outages peak higher than they must.** Where the deadline forces about 2.1, demand reaches 2.4 to 5. A database can't know whether they will go on, and a small one can't tell how long each was.
Beside [the first shapes](6.1-daily-pauses.md#the-fix), these were tried. Each trades one pattern for another, so none was kept.

| peak after a loss of 1, and then | 12 of 0.03, every 0.05 | 12 of 0.05, every 0.1 | 40 of 0.03, every 0.05 | no loss, but paused half of each day |
| --- | --- | --- | --- | --- |
| **as it is** | 3.2 | 5.0 | 6.8 | 4.2 |
| what later outages miss gets a window of its own, of 0.3 | 3.2 | 3.5 | 6.9 | 5.8, and twice the lateness |
| two more outages left out of the window | 3.6 | 4.4 | 13.8 | 2.5 |
| 30% of those that could still come left out | 4.0 | 4.9 | 7.5 | 3.2 |
| no last stretch that is shorter than the one before | 3.2 | 5.0 | 6.9 | 4.2 |
| a window of at least 0.03, however often it was put off | 3.3 | 2.9 | 17.8 | 2.8, but nothing bounds the putting off |
| a last window of at least 0.02 | 3.3 | 5.0 | 7.3 | 5.0 |
| half an outage left out, not one | 3.2 | 7.9 | 6.8 | 4.9 |
| once the limit is reached, a new catch-up, and the old one's slices at once | 3.3 | 3.5 | 13.3 | 4.4 |

The last four rows are from a later trial, in which the rule as it is gave 3.3, 5.0, 6.5 and 5.0. The peaks of 5 last for one bin, where a catch-up that has reached its limit releases the rest. In the first column the pool is full until the end,
so the last rewrite comes at the same time under every rule.

## A second try at 7.14

**Beside a herd, no rule can keep to 2 from what a database stores.** A wave's herd fills a pool of 2 by itself, and its triggers may not be put off. Databases that the wave missed store the same thing wherever that herd lies, so they ask at the same
times, and some wave puts its herd there. They would have to learn of it from the pool, by being refused, and that is what happens now.

**Close to a change of interval,** a wider sweep found far worse than 3.5. That was [10.63](10.63-longer-interval-in-a-first-catch-up.md), and is fixed. Two rules were tried for the rest, on 120 random sequences, and then dropped:

| slices of a catch-up that a change interrupts | the case in `test_schedule_limits.py` | sequences that peak over 2.5 | and that got worse by over 0.2 |
| --- | --- | --- | --- |
| as it was | 3.5 | 19 | |
| draw no lots, and all go to their new phases | 2.7 | 27 | at least 16 |
| all stay where their turns were | 2.4 | 16 | 4 |

A pause while a cut's catch-up comes round again peaked at 4.4 times the new average.

## Bounds that were proposed

**Repeated outages.** The promise was 2.1, or one fleet over the time that the outages leave open. Only a scheduler that knew them in advance could keep that. Take two histories that agree until the pool has been open for 0.3. In the first no more outages come, so the
rate until then may not pass 2.1, and 0.37 of the fleet is left. In the second they leave only 0.05 more before the bound on lateness. The rest must then go at 7.4, where 2.9 was promised. With less left open it is higher without limit.
So no bound is promised there, and the figures above are given. They are not the least possible: a rule that hurried from the first outage on would lower them, and raise the peak of every catch-up that has only one.

**Beside a herd** the bound is 4: the catch-up's 2, and the herd's. The section above shows that no rule can keep to 2.

**Close to a change of interval** it is 4.5, the worst of the sweeps. That is a measured bound. No rule that was tried lowers it, but nothing proves that none can.

**These were not kept as promises.** A review found that they are what this scheduler reaches, and not what any must. The argument on repeated outages shows that some history passes the old bound, not that these have to.
The one on herds is about rules that go by what a database stores today. So the promises are 0.3's again, and 7.13 and 7.14 are open. `tests/e2e/test_schedule_limits.py` expects each case to miss its aim, and holds it to the figures above.

## A third try, for 0.5

[An ideal scheduler](../ideal-scheduler.md) keeps the promise in each of the three tests, so all stay bugs. Two of the tests had aimed at 2.5, and now aim at 2.1.
These rules were built in the simulator, and run on those tests. None was kept.

| rule | beside a herd: peak, lateness | a longer interval: peak | twelve outages: peak, lateness |
| --- | --- | --- | --- |
| the ideal | 1.67 | 1.67 | 2.05 |
| **as it is** | 3.80, 0.513 | 3.52 | 3.28, 0.260 |
| a slice whose host was refused in the last 0.0005 draws a later turn in the window | 2.50, 0.520 | 3.51 | 11.9, 0.263 |
| the same, in the last 0.002 | 2.37, 0.521 | 3.52 | 12.9, 0.268 |
| the same, up to 0.025 past the window | 2.29, 0.519 | 3.51 | 9.9, 0.279 |
| after each further outage, turns go by a fresh lot and not by phase | no change | no change | 4.46, 0.272 |
| the same, leaning early | no change | no change | 5.06, 0.250 |
| after a longer interval, slices whose new phases lie in the catch-up go there last, as after a cut | no change | 3.71 | no change |
| the same, in eight lots | no change | 3.89 | no change |

Heeding refusals is the first rule to take most of a herd's peak away. It still misses 2.1 and ends later, and where the pool is full to the end it pushes every turn into the last bin.

The peak after the longer interval is not in the catch-up, which reaches 2.4. It is at 2.74, one new interval after the pool resumed: the catch-up's first slices come round, and slices from its second half arrive on top of them.
