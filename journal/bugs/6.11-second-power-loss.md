# A second power loss passed the peak

## How it showed

Dark for 1 N, up for 0.7 and dark for 0.6, the second catch-up peaked at 2.6.

## The cause

A missed slice's turn was cut short at its deadline, and the first catch-up had left deadlines 1.75 times as dense as phases. A new fleet's are all at one moment.

## The fix

A missed slice keeps its turn, which the bound for that outage allows. The two can't both be kept: a new fleet that is dark from 0.5 to 0.8 has half its work left for 0.2 N.

## The test

`Resume.ASecondOutageOnlyPausesACatchUp`, `Sequences.ASecondPowerLossFitsThePoolToo`, and the seeded `EveryCatchUpKeepsItsBoundAndFitsThePool`.

The test of version 0.2 held every slice to its deadline unless that had passed at the return, which is what this bug was. With that rule put back, a second power loss peaks at 2.5, and a new fleet that is dark for 0.65 at 63.
A review found that its successor let the scheduler say which slices had missed. `Steering.NoTriggerPassesItsDeadlineUnlessItWasSeenToBeMissed` decides that from outside: by whether the time at which a slice meant to ask
went by. It works out the window from the outage. Only with a change of interval in an outage or a catch-up does it excuse every slice, since the phases move.

## Cost

A slice that missed its trigger but not its deadline may now pass the deadline too, within the outage's bound.

With a pause every weekend, some slices are up to 0.3 late in each week, against a bound of 0.48. Version 0.2 was not late after the first, but it peaked at over 2, and its pauses [switched steering off](6.3-lots-after-a-pause.md).
The late ones are those whose triggers lie just before the resume and whose deadlines just after: the newest that were missed, which go last. Cutting the turns of only such slices short was dropped on paper. In a fleet that is
still converging they are many, and would add a whole load to the start of the catch-up.
