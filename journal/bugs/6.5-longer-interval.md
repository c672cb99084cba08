# A longer interval released a catch-up at once

## How it showed

All restarted overdue, the interval was lengthened by 5%, and demand peaked at 91.

## The cause

A change of interval that missed nothing dropped the stored catch-up.

## The fix

It is an absence like any other, so an unfinished catch-up keeps the rest of its window.

## The test

`Sequences.ALongerIntervalKeepsACatchUpSpread`.

## Cost

None. The peak is 2.4 and not 2, because the slices are now off their phases: see [what stays open](7.13-weakened-promises.md#what-stays-open).
