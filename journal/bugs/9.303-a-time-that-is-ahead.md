# 9.303: a database whose time had got ahead was not purged, and said that it was

**Found by** a tester of the core. Part of it is open.

**How it showed.** With one replica, the host's clock was eight days fast for a few seconds. Afterwards `db purge --wait` returned at once and left the value, and `purged_through` was later than the delete.

**Cause.** A database's time never goes back, so it stood still, eight days ahead. The purge went by the wall clock, and every slice seemed to be past that already. The account capped the figure at now, which made "ahead" read as "done".
The simulation lets no database have a wrong clock as its only one.

**Fix.** The purge asks for the primary's time (format 3), and a time that stands still moves on by one microsecond for it. It states the real time. A figure that is ahead of every clock reads as unknown.

**More ways in,** which a tester of the fix found:

- 9.502: a purge during the host's restart fell back on the wall clock. [The primary now dates it](10.88-a-purge-with-no-primary.md), and no figure that is ahead satisfies a request that is not. While the clock was still fast it vouched for its own figures; the operator's now bounds them, to within a minute.
- 9.801: the first fix of that refused to record a purge while the replica was away, against the manual. It is recorded by the clocks again.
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

That fix caused [10.48](10.48-a-look-moved-the-time.md).

Its tester also found that several replicas on one machine missed the step while they were idle. Their primary now compares its time with the time since boot whenever it works it out.
The test is `ThatAllHostsShareLeavesNoFalseClaim`.

**Tests.** `TheOnlyClock` and `TheOnlyClockUnseen` in `tests/admin/only_clock_test.cc`.

**Cost.** With one replica, `db purge` logs one entry, and each database has a timer. A step back costs each such database an edit and perhaps a swap. A right clock that is wrongly set back looks the same,
so it lowers true figures. Errors add up over a database's life, and once one is unknown, so is each later one. The manifest and a replica's report have a new field in format 3.

**Rejected.** Letting such a time run on keeps deadlines no better, since rewrites already go on by the time since boot. Setting it back would revive expired keys.

## Steps that the primary missed

Testers of those fixes found more ways in. Only the primary knew what the clock had read, only in memory, and it looked only when the database was used.

| way in | fix | test |
| --- | --- | --- |
| a second step, before the clocks had caught up with the first | The primary goes on from the new reading. | `SharedClock.ThatIsSetBackInTwoStepsLeavesNoFalseClaim` |
| the 2 s in which a step is doubted | Each replica reports what its clock would read without it. The figure is unknown unless another clock is nearer to that. | `SharedClock.ClaimsNothingFalseJustAfterItsStep` |
| a handover or a failover | Each replica follows the clock by its entries' times, in a `FollowedClock`, so an heir finds the step. A planned handover waits for it to be stored, since a new member has only old entries. | `OneMachine.LosesNoStepInAHandover`, and the next two |
| an idle database | One timer for each host has the primaries look. | `OneMachine.SeesAStepWhileItIsIdle` |
| a restart | The host keeps that clock in a file, with its machine's boot and the time since. Within one boot, the step then shows however long the stop was. | `OneMachine.NorWhileEveryHostIsStopped`, `TheOnlyClockStillFast` |
| a step of under a second | The least is now 0.2 s. | `OneMachine.SeesAStepOfUnderASecond` |
| a restore | See [10.89](10.89-a-restore-and-a-fast-clock.md). | |

None of this moves a database's time. What is followed is that time, and not the host's own clock, so one host that is wrong by itself takes no claim back.

**Cost.** Each host goes through its replicas twice a second, and each entry reads the time since boot. A host with such a database replaces a small file once a minute. A handover can wait 5 s longer after a step.
A step that is found after a restart makes all of that host's such databases unknown until their next rewrites, even those that were idle throughout. Not measured.

## What is left

While the only clock is still wrong, nothing can know that. Nor can a machine that reboots, and is down until the clock has caught up. Say that the clock is 5 minutes fast, and the
machine is off for 6. It then finds the same disk, catalog, clock and time since boot as one whose clock was right, and that was off for 1. Only calling every figure unknown after every boot would be right in both,
and that would take back every true claim. `ShouldClaimNothingFalseIfTheStopOutlastsTheError` shows it, and is expected to fail. After a power loss the stored reading may be a minute old, which adds to the time that it was down.
A shorter pause would narrow that, and could not close it.

A clock that is slewed looks the same as a right one too, since the time since boot is slewed with it.

Before format 3 the manifest and a replica's report have no room for the step, and version 0.2 must still be able to read both. A primary that runs on stores it once the upgrade is finished.
`ShouldClaimNothingFalseBeforeFormat3` shows both, and its first half is expected to fail.

A tester of the last fix found two more ways in, with no reboot.

- While all of the database's hosts are down, the figure is the catalog's, which went by the fast clock and has no mark to check it by. `ShouldClaimNothingFalseWhileItsHostIsDown` is expected to fail. No fix has been tried.
- The `clock` file was written up to a second after an idle database had first gone by the fast clock, so a host that was killed in that second did not see the step. For a lone replica it now has the host's own clock, used or not:
  `IsNotForgottenByAHostThatIsKilledJustAfterItsFirstRewriteByIt`. That leaves the second after the clock goes fast. The cost is an unknown figure if that host stops while its clock is fast, even if nothing used it.
  Doing so for several replicas was tried, and took true claims back when only one host's clock was wrong.

That tester also found that builds of format 3 from before this fix can't read a copy's new `clock` field. No release is such a build.

## Closed in 0.4

[One clock](../one-clock.md) replaces the `clock` file and the followed clock with a mark in the log, and calls the figure unknown wherever that can't be checked. That closes all of the above.
