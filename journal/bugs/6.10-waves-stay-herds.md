# A wave of writes stayed a herd

## How it showed

After one wave on 30% and a restart of the workers, the peak stayed at 2.0. After a wave on every tenant that the pool itself rewrote, it stayed at 1.74.

## The cause

The herd's size lived only in workers' memory, and a worker needs three intervals to say that bursts have stopped. And slices stopped short of their phases, on top of those that a slow wave had never displaced.

## The fix

In its first five intervals, a worker learns a herd from the lump of drifting slices in each cycle. One that is too young to judge says so, and the host then goes by the same rule on its own rewrites. A herd stops short only in so far as it came as a sudden crowd.

The peak from the sixth interval after the wave, on 2,000 databases, seed 1:

| | before | now |
| --- | --- | --- |
| 30%, and then every process restarts | 2.01 | 1.05 |
| 30%, and each worker restarts once in four intervals | 2.34 | 1.11 |
| the same, once in each interval | 2.65 | 1.12 |
| 50%, rewritten by the pool | 1.26 | 1.05 |
| 100%, rewritten by the pool | 1.75 | 1.05 |

If hosts and workers had all restarted, nobody could tell for three more intervals, and for ever if that kept happening. A slice now counts its periodic rewrites adrift. When worker and host both
say that they have seen no burst but are too young to judge, one that has had three goes home after the next. A restart at any time then leaves 1.05 to 1.13 from the fifth interval on, where it left 2.05.

## The test

`Sequences.AWaveOnEveryTenantIsGoneAfterSixIntervals`, `SoIsOneThatTheWorkersHaveForgotten`, `AndOneThatEveryProcessHasForgotten...`, and the seeded mixes beside them. `Adviser.LearnsOfAHerdThatFormedBeforeItStarted` is for the lump, which those pass without. Only 30% had been measured.

## Cost

A wave on 30% that the pool rewrites wastes 0.3 points more over eight intervals. `Advice::unsure` is format 3. If all restart between two waves, slices that have drifted for four intervals go home once, for half a rewrite each.

## Wrong guesses

Learning the lump alone looked enough, and did nothing for workers that keep restarting. Letting older workers learn it too raised the waste of two waves on mixed intervals from 1.995% to 2.09%.
