# Five more ways to lateness or a herd

## How it showed

They were suspected from reading the code, and all five were real.

## The cause

1. An engine compared its triggers with the time of the last resume, by the operator's clock. With that ahead, a failover took a wait for the pool for an outage.
2. A slice that could not be rewritten kept its catch-up unfinished for ever, so later outages gave its neighbours long windows.
3. `db create --from` put new phases on old deadlines, and the triggers that had then passed were all asked for at once. So were those of an interval that was cut while the database had no primary.
4. `db restore` brought in an interval that the office hours would refuse.
5. A pending handover held back a slice's erasure, and with it the slice's periodic rewrite. Held jobs also kept their places at the host's gate.

## The fix

For 1 and 3, a database stores the `Basis` that it planned for, and the time of a resume is only compared for equality. For 2, a catch-up is over when its window is. For 4, a restore checks the interval. For 5, a job is held by how far behind its slice is, whatever it is for, and outside the gate.

## The test

`Schedule.AFailoverWhileThePoolIsGoneAddsNoWaitThoughAnOperatorsClockWasAhead`, `AnIntervalThatIsCutWhileTheHostsAreDownLeavesNoHerd`; `Attendance.ASliceThatCannotBeRewritten...`, `NewPhasesOnOldDeadlines...`; `ScheduleTest.ARestoreBringsInNoInterval...`; `PlacementTest.AHandoverHoldsBackNo...`.

## Cost

The `Basis` is format 3, so 1 and 3 remain until `neap upgrade --finish`. A restore that is refused needs the hours lifted first. A handover may now throw away a job that could wait no longer.

## Wrong guesses

Storing the `Basis` in an edit of its own cost every new database a commit. It rides on the first.
