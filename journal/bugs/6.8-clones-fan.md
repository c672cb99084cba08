# A clone lost its place in the schedule

## How it showed

38 of a lone clone's 39 slices were rewritten at other times than its source's.

## The cause

Every clone got its own `copy_seed`, which turns the fan of all slices but the first.

## The fix

`IdentityOfClone` keeps the source's seed unless the clone needs a band. `db clone` and the simulator both use it.

## The test

`ScheduleTest.InEverySlice`. The older test had one slice.

## Cost

Clones with no band now share every phase. Each such spike is no larger than their first slices' already was. Clones that exist keep the phases that they have.
