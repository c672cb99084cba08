# 8.82: a small change of interval made a herd of a fleet whose ages were spread

**Found by** a tester of the fix for [8.50](8.50-a-change-of-interval.md), which caused it.

**How it showed.** In the simulator, a cut of 1% early in such a fleet's first interval gave a lateness of 0.29, where 0.07 is allowed, and a peak of 4.6. Before that fix they were 0.01 and 1.8.

**Cause.** Each slice went at a random time in what was left of its own cycle. If what is left is itself spread evenly, that crowds the start. And a catch-up that had nothing left in it went on.
The tests of 8.50 all began with new fleets.

**Fix.** A change stores for how long the phases had stood, and spreads only loads that began since.

**Test.** `Sequences.NorOfOneThatHasJustBegunToSteer`.

**Cost.** One stored field, so format 3.
