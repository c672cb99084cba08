# One pause of an hour switched steering off

## How it showed

A new fleet peaked at 91 times its average, and a weekly pause kept it there.

## The cause

After a cut of the interval, slices go to their phases by lot over nine cycles. That was keyed on the catch-up being oldest first, as a pause's is too.

## The fix

Lots are drawn only if that catch-up began when the phases moved. It stays stored in front of later ones, so a pause neither starts the lots nor ends them.

## The test

`Attendance.APauseLeavesSteeringOn`, `Sequences.AWeeklyPauseDoesNotKeepANewFleetFromSpreading`.

## Cost

None. A pause that version 0.2 stored still looks like a cut, for up to ten intervals: ending its lots would move triggers later.

## Wrong guesses

Letting a later catch-up replace the cut's looked harmless. It ends the lots, which moves triggers later.

## Still open

The fix made one case worse. A pause of an hour in the catch-up after a cut to 0.7 leaves peaks of 2.8 for three more intervals, where version 0.2 had one spike and then 2.0.
The guess is that the catch-up drops its oldest-first order, and that the lots, which now outlast a pause, keep the lump in place. No fix has been tried. `tests/e2e/test_second_events.py` shows it.
