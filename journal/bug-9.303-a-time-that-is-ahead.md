# 9.303: a database whose time had got ahead was not purged, and said that it was

**Found by** a tester of the core. Part of it is open.

**How it showed.** With one replica, the host's clock was eight days fast for a few seconds. Afterwards `db purge --wait` returned at once and left the value, and `purged_through` was later than the delete.

**Cause.** A database's time never goes back, so it stood still, eight days ahead. The purge went by the wall clock, and every slice seemed to be past that already. The account capped the figure at now, which made "ahead" read as "done".
The simulation lets no database have a wrong clock as its only one.

**Fix.** The purge asks for the primary's time (format 3), and a time that stands still moves on by one microsecond for it. It states the real time. A figure that is ahead of every clock reads as unknown.

**More ways in,** which a tester of the fix found:

- 9.502: a purge during the host's restart fell back on the wall clock. With `--wait` it now asks again once the replica serves, and no figure that is ahead satisfies a request that is not. While the clock was still fast it vouched for its own figures; the operator's now bounds them, to within a minute.
- 9.801: the first fix of that refused to record a purge while the replica was away, against the manual. It is recorded by the clocks again, which does too little if the time is also ahead.
- 9.504, which the fix had caused: the steps for purges of an empty database were not logged, so after a restart the time could never reach the request, and every slice stayed due. They are logged now.
- 9.506: periodic rewrites stopped for a slice that was made after the step, since it was given the clock's offset from before.

**Once the clock had caught up,** a slice that was stamped while the time was ahead looked like any other, and its figure was too high by up to the error.
The primary now stores a `schedule::Setback` in the manifest: times up to D may be too late by X. The account, the controller's notes and the catalog's figure take X off those.
A lone replica looks at its clock twice a second, so it knows X. A primary that only finds its time ahead, as after a restart, does not, and those times then read as unknown.
A request for a purge still goes by the database's own times, or it could never be met while the time stands still.

| where to keep it | why not |
| --- | --- |
| in the catalog's record | It needs etcd at the moment of the step, and would not reach a backup. |
| in each slice's own time | The log and loose files have times too, and a slice that is stamped before a request stays due. |
| **in the manifest** | Chosen. |

**10.48, which that fix had caused,** was found by its tester. The look moved the database's time on, so a clock that was a day fast for a second expired the keys of every idle database with one replica.
The look now leaves the time alone, and a step back counts only if the time had followed the clock. The test is `ThatIsALoneReplicasForAMomentDoesNothingToAnIdleDatabase`.

That tester also found that several replicas on one machine missed the step while they were idle. Their primary now compares its time with the time since boot whenever it works it out. It has no timer, since such a
cluster may have thousands of databases. The test is `ThatAllHostsShareLeavesNoFalseClaim`.

**Tests.** `TheOnlyClock` and `TheOnlyClockUnseen` in `tests/admin/clocks_test.cc`.

**Cost.** With one replica, `db purge` logs one entry, and each database has a timer. A step back costs each such database an edit and perhaps a swap. A right clock that is wrongly set back looks the same,
so it lowers true figures. Errors add up over a database's life, and once one is unknown, so is each later one. The manifest and a replica's report have a new field in format 3.

**Rejected.** Letting such a time run on keeps deadlines no better, since rewrites already go on by the time since boot. Setting it back would revive expired keys.

## What is left

While the only clock is still wrong, nothing can know that. Nor can a host that is stopped from before the step until the clock has caught up. Say that the clock is 5 minutes fast, and the
machine is off for 6. It then finds the same disk, catalog and clock as one whose clock was right, and that was off for 1. Only calling every figure unknown after every start would be right in both.
`ShouldClaimNothingFalseIfTheStopOutlastsTheError` shows it, and is expected to fail. Before format 3 there is nowhere to store the step.

A short stop hides the step too, if the database had taken no write for as long as the clock was fast by. `ShouldClaimNothingFalseAfterAQuietSpellAndAQuickRestart` shows that, and is expected to fail.
The host could store its clock now and then, which has not been tried.

A tester of that fix found two more ways in, with several replicas on one machine. A second step went unseen while the clocks had yet to catch up with the first. That is mended: `SharedClock.ThatIsSetBackInTwoStepsLeavesNoFalseClaim`.
And a step is doubted for 2 s, in which the figure claims too much, and a handover loses the step for good. `SharedClock.ShouldClaimNothingFalseJustAfterItsStep` shows the first, and is expected to fail.
Calling the figure unknown while a step is in doubt has not been tried.
