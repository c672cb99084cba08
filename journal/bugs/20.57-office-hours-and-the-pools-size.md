# 20.57 and 20.58: the pool's size left out office hours

**Found by** a check of the manual's promises, by a model that had not written the code.

**How it showed.** On the pool that `status` advised, rewrites missed their deadlines while it said `kept` (20.57). Hours that the pool could not afford were taken if `--worker-rate` was given too, or a worker was down (20.58).

**Cause.** Only one check of `doctor` knew that hours crowd the work into the rest of the week. The advice, the fullness, the cost of a new interval, the end of a catch-up and the Prometheus rules all went by the average.
`HoursToSet` took a capacity that it did not know exactly for one that it knew nothing of.

**Fix.** `Load::crowding` is part of the load, so each of those has it, and the special check has gone. Hosts export it for Prometheus. While the hours are in force, the workers that are up are held only to the average, as before.
`LeastFullness` gives the pool every benefit of the doubt, and hours that fail even so are refused.

**Cost.** Merges are counted as crowded too, though workers that stay up do some of them in the hours. So the advice can be too large.

**Why it was missed.** The simulator was given its pool, and never asked for the advice under office hours.

**Tests.** `PoolFigures.OfficeHoursCrowdTheWorkIntoTheRestOfTheDay`, `test_hours_are_weighed_with_a_new_cap_and_with_a_worker_down`, and "Office hours call for more workers" in `alerts_test.yml`. The first cases hold: on the advised pool, rewrites were at most 0.6 s late.
