# A fleet that returns slowly

The fleet drill's machines came back over a quarter of its 8-minute interval. The catch-up peaked at 2.56
and was 0.667 N late, against bounds of 2.0 and 0.6. The simulator gave 2.43 and 0.61 for the same fleet,
so the spread of the returns was blamed. That was wrong.

Figures are from `neap simulate` with seed 1 on the fleet of `examples/slow-return.json`: 24,000 databases,
sigma 1.5, 48 GB in 150 KB slices, a pool of 2x. Times are in intervals.

## What is attainable

If returns are even over a spread S, and each database must be done L after its own, the whole fleet is
asked for within S + L. So the peak is at least `1 / (S + L)`: 1.67 for L = 0.6 and no spread, and 1.18 for
S = 0.25. A spread makes the problem easier. An engine does not know S, so it must act as if there were none.

Each database asks at 1.75 times its average for 0.57 from its own return, and at its average after that.
The fleet's demand is a mean of such curves, shifted, and a mean can't pass the highest of its terms. So the
old rule should have met both bounds, and it did: 1.79 and 0.572 to 0.573 for spreads of 0, 0.1, 0.25 and 0.35.

## Why the simulator missed

The drill's scenario had an overdue fleet, and a power loss of no length at time 0. The simulator put every
database in service at 0, where it stored a catch-up, and then cut the power. A database that came back at
`r` had missed `1.75 r` of its turns, and began a second catch-up on top of the first. The chart showed it
all along: the simulated curve falls at 0.57, where a real spread would end at 0.82.

That was an accident of the scenario, and one that opens with a power loss now begins with the power off.
But a second outage is a real thing, and the rule handled it badly.

## Why the real fleet missed

Its rows were not kept, only its bins. They show a plateau of about 1.7 from 0.3 on, and a bump between 0.16
and 0.3, while the last machines returned and CPUs were saturated. Three faults could do that, or make it
late. Each was reproduced by itself; their shares in that run are unknown.

1. **A primary that never served hid the outage.** Its first log entry carried the current time, and the next
   primary took that for proof that the database had been up. It asked for everything at once. With one replica
   still away and one kill, simulated hosts peaked at 11. That entry now keeps the inherited time.
2. **A failover of over 2.4 s was a second outage**, with a catch-up on top of the first.
3. **The pool ranked overdue slices by deadline**, though their lateness counts from the return. Whenever the pool
   was short, the first databases back waited behind the old deadlines of the last.

| returns over 0.25: lateness | by deadline | **by return** |
| --- | --- | --- |
| a pool of 2x | 0.572 | 0.571 |
| 1.6x | 0.658 | 0.572 |
| 1.4x | 0.772 | 0.594 |
| 2x, but dead until the last database is back | 0.755 | 0.572 |

## A second outage

| peak, after a power loss of 1 | stack a catch-up | plan anew | **and after brief ones too** |
| --- | --- | --- | --- |
| out again at once, back over 0.25 | 2.44 | 1.86 | 1.86 |
| out again after 0.1, for 0.02 | 2.89 | 2.20 | 1.93 |
| after 0.1, for 0.1 | 3.05 | 1.95 | 1.91 |
| after 0.3, for 0.05 | 2.99 | 2.16 | 1.96 |
| after 0.3, for 0.2 | 2.59 | 1.79 | 1.79 |
| after 0.5, for 0.05 | 2.56 | 2.00 | 1.90 |
| back over 0.25, then everyone out for up to 0.1, and for up to 0.05 | 2.99 | 1.95 | 1.98 |
| the first row with 200,000 databases of one slice | 2.70 | 2.34 | 2.36 |
| two outages of 0.1, 0.05 apart, and no long one | 2.25 | 2.19 | 2.19 |

Planning anew spreads all that is left over the time that the first window had left. In the middle column a
database whose first missed turn was under 0.005 ago still asked at once, which put 0.4 into one bin. The first
row's lateness fell from 0.631 to 0.571. In the others it rose by up to 0.09, as the window stands still, and none passes 0.574.

Dropped on paper: a fresh catch-up at each return, which restarts could put off for a whole interval; and adding
the two windows, which would cure the last row but break the bound of 0.05 + 1.5 d.

Two cases stay over 2. A database of one slice that missed no turn sees just what it would in a failover, so it must
keep its turn, and can't make room for others. And slices that the first catch-up rewrote have new deadlines, which
can fall together after a second long outage: up for 0.5 and out for 0.6 peaks at 2.5.

Thirty random runs of two to five power losses, on 4,000 databases, were never more than 0.579 late. In 27 the peak was
1.4 to 3.4. In three it was 42 to 56, as under the old rule: once three catch-ups are unfinished, a fourth outage may not
put the oldest off again, and all that is missed is asked for at once. A dozen outages of 0.01 in one catch-up leave the
pool too little time. The new rule stays flatter until the window ends, and its last lump is larger: 18 against 13.

Three cures for that lump were tried, on 6,000 databases at sigma 1.5. Each cell is the peak, after a power loss of 1 and then:

| | 12 outages of 0.01, 0.03 apart | 0.05 apart | 5 of 0.05, 0.15 apart |
| --- | --- | --- | --- |
| **the end is put off twice at most** | 2.79 | 11.1 | 14.5 |
| only by outages of over a tenth of what is left | 2.88 | 10.9 | 13.6 |
| only by those of over a half | 2.89 | 11.0 | 13.6 |
| after that, no window is under 0.03 | 2.78 | 4.7 | 5.6 |
| the end is put off 12 times at most | 2.55 | 3.2 | 2.4 |

None was kept. Saving the two delays for the outages that matter gains nothing. The other two work by putting the end off further, the first of them without
limit, and the promise is that restarts can't keep doing so. Under any limit, an outage that covers the end of the window leaves all the rest due at once.
The lump is in the asks: the pool refuses what it can't take, and does the oldest first.

The longest wait stays 0.57. At 8 minutes that leaves 14 s for a job, where the converged drill's slowest took 7. A wait
of 0.55 would leave 24 s, but lift the plateau to 1.82, and the 1,000-database drill already peaks at 1.98 to 2.00.

## On real machines

The drill was run again with these changes, and with the [storms](handshake-storms.md) mended. The catch-up peaked at 1.83 and
was 0.571 late; the simulator gave 1.79 and 0.571. Fifty machines gave 1.89 and 0.571 with the old rule and one storm mended,
so most of the first drill's miss probably came from its saturated machines and their failovers.
