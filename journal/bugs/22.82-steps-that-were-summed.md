# 22.82 and 22.83: a clock's steps were summed, and forgotten

**Found by** a test of the fix for [12.64](12.64-a-fast-clock-that-stood-still.md), on real processes, by a model that had not written it.

| id | how it showed | cause |
| --- | --- | --- |
| 22.82 | `purged_through` passed a delete by 13 s once every host had restarted. | The steps were only in memory. |
| 22.82 | It did so too if the clock had earlier been set back. | Their sum had a sign, so a step back cancelled a later step forward. |
| 22.83 | At a second step forward, a figure that had been shown fell by 20 s. | The whole sum came off every time since the first step. |

**Fix.** `clock::Leaps` lists each step with the time before it. A step back undoes only earlier ones. On one machine each host keeps the list in a file, which counts until the next reboot.

**Cost.** A clock that is rightly set forward lowers the figure until the machine reboots, even if it had been set back by as much. If a further step comes while a host is stopped, that host can date it only by its file, so the figure may fall by up to that step. A start reads one more file.

**Why they were missed.** The simulation has no cluster on one machine, and each unit test had one step. The restart had been taken for the part that no program can fix.

**Tests.** `AFastClockThatStandsStillUntilItIsRight.NorOnceEveryHostHasRestarted` and `NorIfItHadOnceBeenSetBack`; `OneMachine.TakesNoClaimBackForASecondStepForward`.

That cost was later reported as [22.190](22.190-a-slow-clock-that-is-put-right.md).
