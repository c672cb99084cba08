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

## What that fix broke

A pause of an hour in the catch-up after a cut to 0.7 then left peaks of 2.8 for three more intervals. So did a short outage at any time in the nine cycles of lots.

The slices that such an absence missed took their turns by phase, and then went to their phases at once, while all the others waited for their lots. A change of interval moves every phase by the
same amount, so they landed as one block, and the lots kept it there. Whether that block fell on the cut's own catch-up depends on the time of the cut, which is why some times showed nothing.

While lots are drawn, a missed slice now takes its turn by its trigger and goes back there (`Steering::KeepsItsPlace`). The peak is 1.87. `Sequences.AnAbsenceAfterACutLeavesNoHerd` tries five times for the cut.

The guess was that the catch-up lost its oldest-first order. It does, and that is harmless. Turns by trigger for every slice were tried too: they keep the lumps of a fleet that is still converging, and took 2.2 to 3.0.
