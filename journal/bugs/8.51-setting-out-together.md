# Slices all set out for home at one moment

## How it showed

Eight to eleven intervals after a wave, on a fleet that had long been flat, demand reached 1.2 for a tenth of an interval. After a restart of all workers it reached 1.43.

## The cause

Workers began to send drifting slices the last of the way home at nearly the same moment. Those slices then came earlier in the next cycle, on top of the ones that had been rewritten just before that moment.

## The fix

A worker sends a growing share of them, and all after one interval. The peak is 1.13.

## The test

`Sequences.TheLastOfTheWayHomeAfterAWaveMakesNoPeak`. Every earlier run had ended by then.

## Cost

Some slices drift for one more interval.

## Wrong guesses

Sending those with the shortest way first only moved the peak.
