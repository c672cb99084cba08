# Promises that were weakened, and bounds that other scenarios passed

This covers bugs 7.13 and 7.14, as far as they concern the scheduler. Times are in intervals, and loads are over the average.

## Kept as they first stood

- **Under 2% is waste, once the fleet has converged.** That holds with no bursts, and with bursts that come one by one, however often. "About 2%" came from spans that hold a wave, after which the fleet is not converged.
- **A catch-up peaks at 2.** The 2.1 "through twelve outages" was one scenario's aim. That scenario is under 2, and its target is now 2.

## What no scheduler can keep

**A peak of 2 and any fixed bound on lateness, through repeated outages.** After a loss of 1, the whole fleet must be rewritten in the time that the pool is open before the bound. Version 0.1 let the
bound start again twice. With outages of 0.05 every 0.1, it then ends 0.8 after the first return, of which 0.4 is open: a peak of 2.5. Five periods only move that limit: twelve outages of 0.02 every 0.03
leave 0.48. So one of the two gives way. Deleted data has a deadline and a pool can refuse, so it is the peak.

**0.6 after an outage, under office hours.** A pool of twice the load needs half of its open hours for one fleet. If it is closed mon-fri 08:00-18:00, and the power returns on Monday at 08:00, those take until Friday evening: 0.64.
The bound holds in the time that the pool is open.

**Flat, on time and under 2%, with an interval that is not a whole number of the hours' days or weeks.** Some stretch of one interval then has the fewest open hours, and the whole fleet must fit in it. A flat load
keeps that rate in all the others too, and what it does beyond one fleet there is waste.

**On time after a wave, for nothing.** A wave on a share `w` comes due together. A pool of 2 can do 0.1 of it late, so the rest must go early, which wastes at least `(w - 0.1)^2 / (2 (1 + w))`: 20% for the whole fleet.
To be flat again, the herd must spread over the interval, and so go half of one early on average. The 4.6% that was promised held only for a wave on 30%. [Waves that keep coming](waves.md) can have their lateness
or their waste, and the waste was kept, so the promise on lateness now says so.

**Deadlines that new office hours cover,** and **a job that takes longer than the allowed lateness,** can't be met by any order of work.

## What stays open

`tests/e2e/test_schedule_limits.py` has an expected failure for each.

**A catch-up of slices that are off their phases passes 2.** Missed slices take turns by phase, which dovetails with the others only if those are at theirs. Under bursts every 1.5 intervals, an outage of 0.8 peaks at 2.7. A longer interval in a catch-up gives 2.4, a
fleet that has just begun to steer 2.4, and a new fleet that is dark for over 0.4, 2.8 for two or three bins. Lateness stays within its bound.

Each database was made to count how many of its slices had missed their triggers and how many had not, and to put that share of the early turns off. That gave 2.56 for 2.66, and was dropped: a burst hits a whole family, so one database says
little about the fleet. A rule that does not know the outage's length can't get under 2.18 on paper. Turns by trigger would be flat here, and would leave a fleet that is lined up in one lump.

**Repeated outages peak higher than they must.** Where the deadline forces about 2.1, demand reaches 2.4 to 5. What later outages miss is squeezed into the first one's limit, and a small database can't tell how long each was.
[The shapes that were tried](bug-6.1-daily-pauses.md#the-fix) trade one pattern for another.
