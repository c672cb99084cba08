# 20.15 to 20.18: the time was wrong after clocks had stood still

**Found by** a sweep of the simulation (seeds 27012789 and 27016980 at `41716b6`), and by tests of the promises on real processes, by a model that had not written the code.

**How it showed.** After a machine was paused with its clocks, a lock ended early, so that two clients held it, or a key was served after its end.

**Cause.** A primary took its time since boot for an upper bound on the time that had passed, unless it had noticed a standstill. It noticed one by the gap between two of a backup's counts.

| bug | how that failed | test, in `tests/host/standstill_test.cc` |
| --- | --- | --- |
| 20.15, seed 27012789 | What it remembered of a silent or idle peer's clock had stood still too, and seconded its own | `IsNotHiddenByWhatAThirdClockReadBeforeIt`, `IsNotHiddenByABackupThatFellSilentInIt` |
| 20.16, seed 27016980 | A backup that had rebooted, or was first heard, had no count to compare | `NorByABackupsReboot`, `NorByABackupThatIsFirstHeardAfterIt` |
| 20.17 | All machines stood still, so no count showed it | `NorByBeingThatOfEveryMachine` |
| 20.18 | The answers were delayed, and the pause passed for their round trip | `NorByAnswersThatAreDelayedForAsLong` |

## The fix

The time since boot is now only a lower bound. A transaction says until when its result is right (`Attempt::RightUntil`). The reply waits until two clocks that were read after the request came
show that it came by then (`clock/premise.h`, `Confirmations::Poll`). At most one clock is wrong, so one of the two is right. Nothing asks whether there was a standstill.
The readings are those in the heartbeats that every reply waited for already, so nothing new is sent or stored.

`RandomStandstills` pauses any set of hosts, with one wrong clock, drift, delays, reboots and lost backups, and judges each answer by the true time. Before the fix 38 of its 40 seeds failed.

| option | verdict |
| --- | --- |
| Detect better: by wall clocks where counts leave doubt, and raise every link's reading | It was built, and never released. Each version was followed by a seed that hid the pause in another way |
| Read the peers' clocks before running a request | No write would get `outcome unknown`, but each would take another round trip. It is done only for 2 s after the host's own clock has leapt, which is how most machines wake |
| Check every request, whether or not it used the time | A delayed heartbeat looks like a pause, so a slow moment would fail plain writes |
| Keep the reckoning's upper bound, to outvote the faster of two clocks | Both machines may have stood still, and only one been put right. That reads exactly like a step: `NorByABackupThatStoodStillTooAndWasPutRight` |
| Start lives by the faster of those two, as a primary does that has never known the time | A clock that stepped 30 s ahead then made lives 30 s too long, which it had not before. They are refused instead |

**The random test found one thing more.** A key could be served 199 ms after its end by a right clock, and so up to 250 ms by the truth. That allowance is now 149 ms.

## What it costs

The first of these has since been [narrowed](21.71-an-outvoted-clock.md), and the second [removed](21.72-a-write-that-did-not-wait.md).

- While only two machines can be heard and one's clock is over a second ahead of the other's, a command that starts a life gets `TRYAGAIN`. So does one that meets a key which has ended by the faster.
  A clock that steps back is still outvoted. To make this rare, a host that sees clocks differ links to other machines. Two tests of `OneWrongClock` had expected a value there, and now expect the refusal.
- A write that used the time gets `outcome unknown` if the links to its peers become over about 50 ms slower just as it runs, and stay so for 2 s. A write that did not use the time no longer fails after a standstill.
- Each request reads the two clocks once more, and one that used the time compares a few readings.

The time that a request waited is taken off a later reading, by the slower of the host's two clocks. If both run fast in that wait, a pause as short as their gain can pass.

**Why the simulation missed it.** It did find two of the four, in 10,000 seeds. It paused one host at a time, and checked only that no life was cut short. It now pauses all at once, and checks that no key is served after its end.
