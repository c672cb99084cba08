# Series with a short TTL wasted most of their rewrites

## How it showed

With a TTL of 0.3 N, the pool rewrote all of the data in each interval, at 82% waste, though every file would have expired whole.

## The cause

An eighth of such a family is always newborn, so every slice counted as part of a load, and went 97% of its gap early.

## The fix

A new slice whose keys will all be gone within an interval drifts from birth.

One lasting key could still hide that: see [8.74](8.74-a-series-beside-a-lasting-key.md).

## The test

`DeadSpaceTest.ASeriesWhoseFilesExpireWithinTheIntervalIsNotRewrittenEarly` and `NorIsOneBesideAKeyThatLasts`. The simulator has no births.

## Cost

A bulk load of short-lived keys that are then renewed is spread only over [the time after they would have expired](7.12-advised-pool.md).

## Wrong guesses

Putting off the trigger of any slice that would be gone by its deadline was dropped on paper. It moves triggers later, and renewed keys would line a loaded fleet up at one TTL before its deadline.
