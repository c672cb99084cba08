# A pause or an outage moved triggers later

## How it showed

A pause of a moment put off 49 of 60 planned rewrites. On a new fleet, one of a minute made a peak of 5.

## The cause

Every return set `resumed`, which makes slices steer by only the part of their cycle that is left. That is meant for the day that the phases move. It pushed slices that were already spread back against their common deadline.

## The fix

Only a change of interval, hours or identity sets `resumed`. The time between two starts now comes from the last catch-up.

The seeded test then found a second fault. A missed slice that was nearly at its phase went all the way, and so onto neighbours that had missed nothing. It now goes back to where it was.

## The test

The seeded `Attendance.NoOutageOrPauseMovesATriggerThatIsStillToCome`, and `Sequences.NoPauseOrPowerLossLinesANewFleetUpAgain`. Every earlier experiment with an outage began on a converged fleet, where the fraction does not matter.

## Cost

A failover during a catch-up always stores one edit, where it sometimes stored none.
