# A restart during a pause made a herd

## How it showed

Hosts restarted in a pause of one interval, and the resume peaked at 13.6. The simulator showed nothing.

## The cause

The new engine stored a catch-up for its own short outage, which took in all that the pause had missed. The simulator had its own copy of this decision, which differed.

## The fix

`schedule::Attendance` says when to plan, for both. It plans nothing in a pause, and an engine that started in one counts from its oldest missed trigger.

## The test

`Schedule.NorDoesARestartDuringAPause`.

## Cost

None.
