# Daily pauses starved a slice for ever

## How it showed

With the pool paused for 14 hours of each day, a deleted value stayed on every host, and nothing counted as late.

## The cause

Pauses had a planner of their own. One that began in an unfinished catch-up got a fresh window of 0.57 N, so the next did too, and a slice whose wait was longer than the open time never went. Its turn was always still to come, which excused it.

## The fix

A pause, an outage and a cut are now one thing, an `Absence`, which `schedule::Resume` plans. So the limit on putting a catch-up off holds for all of them. The window ends one outage short of that limit, since one that covered its end used to release all the rest at once. `Steering::HeldUp` counts the lateness that a slice had before an outage.

Peaks after a power loss of 1 N, on 2,000 databases, seed 1:

| then | before | all outages that could still come left out | the square root of that share | **one left out** |
| --- | --- | --- | --- | --- |
| 12 outages of 0.02, every 0.03 | 2.3 | 3.6 | 3.5 | 2.4 |
| 12 of 0.03, every 0.05 | 2.8 | 7.1 | 5.8 | 3.2 |
| 12 of 0.05, every 0.1 | 16.0 | 3.1 | 2.7 | 5.1 |
| 40 of 0.03, every 0.05 | 53.4 | 11.2 | 10.5 | 7.4 |

## The test

`Schedule.PausesOfFourteenHoursInEachDayStarveNoSlice`, and the seeded `Attendance.OutagesAndPausesThatKeepComingStarveNoSlice`. The simulator had only ever been given single pauses.

## Cost

Outages that take most of the time and then stop peak a little higher than they did, as the first two rows show: an engine can't know that they will stop.

## Wrong guesses

Planning for all the outages that could still come looked right, and took twelve short ones from under 2 to 2.26. A queue of catch-ups, oldest first, was dropped on paper. It needs the same limit for crash loops, and a small database can't tell how long each outage was.
