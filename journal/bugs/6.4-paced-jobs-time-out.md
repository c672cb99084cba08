# Paced rewrites of large values timed out for ever

## How it showed

On a host with one active tenant, 28 rewrites of 16 MiB values all failed with "no answer in 60 s", at every attempt.

## The cause

The worker allowed each call 60 s from when it was sent. A piece is a whole value, four are sent ahead, and all of a host's jobs share its pace.

## The fix

Only the host can tell pacing from a stuck disk, so it decides: it gives a job up after 60 pulses in which the worker waited and the job's errand took no turn. The worker keeps a limit of an hour, for hosts of earlier versions.

## The test

`PacingTest.AndOverOneCallOfTheirWorker` and `ButOneThatGetsNowhereIsGivenUpAndFreesItsWorker`. `JobsMayTakeMinutesOverOneValue` passes with the old limit too, since no one call of it takes a minute. The simulation had neither large values nor many jobs at once.

## Cost

No message changed. Beside a 0.2 host with a stuck disk, a new worker holds that job for an hour, at a thirty-second of a slot.

## Wrong guesses

The first plan had `Pong` carry the host's progress, which would have left clusters at format 2 unprotected.
