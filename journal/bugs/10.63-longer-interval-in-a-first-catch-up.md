# 10.63: a longer interval released a new fleet's catch-up at once

**Found by** a sweep of the scheduler's simulator, while [7.14](7.13-weakened-promises.md) was being tried.

**How it showed.** A new fleet loses power from 0.48 to 0.93, and its interval grows by 3% at 1.32. Demand peaked at over 10 times the average, and other such sequences at up to 36. The README said 3.5.

**Cause.** Slices that were loaded together share a deadline, and only their triggers spread them. A change of interval moves the phases, so what is left of the load has that deadline, or the short time before it, and nothing else.

1. Those triggers move by more than the interval did, so the catch-up seemed to have nobody left in it. It was dropped, and they all asked.
2. If the new deadline was just ahead, they no longer counted as missed, and all had to fit in before it.
3. A catch-up that goes oldest first gave them all one turn.

**Fix.** Whether a catch-up is unfinished is judged by the interval that it was planned for. What is left of a load shares the rest of the window by lot, and does not go back to its old trigger afterwards.

Of 210 random sequences of an outage or a pause in the first interval, a longer interval soon after, and often a third event, on 300 databases, this many peaked at over:

| | 2.1 | 2.5 | 3 | 4 | worst |
| --- | --- | --- | --- | --- | --- |
| before | 113 | 72 | 37 | 24 | 36.2 |
| now | 92 | 41 | 11 | 0 | 3.8 |

The fix was chosen on the same sequences. On real processes, with 300 slices and an average of 12 asks in 2 s, the most in the catch-up was 117, and is now 31, also through a host's restart. Those are single runs.

**Test.** `Sequences.NorDoesOneInTheCatchUpOfANewFleet`. The older tests changed the interval of a new fleet, or in a catch-up, but not both.

**Cost.** Such a slice may pass its deadline, within the outage's bound, even if it had not missed its trigger: the old phases are not stored, so that can't be told. In 11 of the 210 the worst lateness rose by over 0.03, and at most by
0.16. Two peaked higher, at 2.7. Nothing new is stored.

**Wrong guesses.** With turns by lot alone, each slice took its delay back, and the herd came an interval later.
