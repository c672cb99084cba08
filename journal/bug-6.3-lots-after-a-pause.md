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
