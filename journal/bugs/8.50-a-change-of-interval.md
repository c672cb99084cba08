# A change of interval made a herd

## How it showed

By random sequences of events in the simulator. A cut of 0.6% early in a new fleet's first interval peaked at 93 times the average, and stayed over 40 for four intervals. A longer interval then gave 4 to 17, and
lateness of up to 0.17 N. On a settled fleet, 1% more peaked at 2.8. A longer interval late in a catch-up could release the rest at once: 14.

## The cause

1. After a cut, slices wait for their lots where they are. For a load that had not left its common deadline, that was all at one moment.
2. A change moves every phase by the same amount. When all slices go the same part of the way, the end of one cycle lies on the start of the next.
3. A longer interval moved the missed triggers past the catch-up's return, so the catch-up counted as finished, though they were still in the past.

## The fix

Every change of interval draws lots, over four cycles unless it is a cut. What is left of a load spreads at random over the time until its deadline, and over what a cut took off. A catch-up goes on if
it was unfinished by the old interval. A slice goes back only to a trigger that was set under the present phases, since an older one may be the whole fleet's.

Of 300 random sequences of one to three outages, pauses and changes, on 500 databases, this many peaked at over:

| | 2.2 | 2.5 | 3 | 5 | 10 |
| --- | --- | --- | --- | --- | --- |
| before | 125 | 100 | 54 | 28 | 16 |
| now | 31 | 14 | 3 | 0 | 0 |

That first made a fleet late whose ages were spread: see [8.82](8.82-spread-ages-and-a-change-of-interval.md).

## The test

`Sequences.AChangeOfIntervalMakesNoHerdOfASettledFleet`, `NorOfOneInItsFirstInterval`, `NorOfOneThatHasJustBegunToSteer`, `ALongerIntervalLateInACatchUp...`, and the seeded `EveryRewriteKeepsItsBoundThroughPairsOfEvents`.

## Cost

No slice is at its new phase until its lot comes. A few sequences with a long outage beside the change peak higher than they did: at worst 3.5 for 2.2.

## Wrong guesses

Lots only for databases with no new slice left a new fleet at 4 to 17. Keeping the phases where they were in time would avoid the move, but each database would have to store where its cycle begins.
