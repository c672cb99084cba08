# 12.80 and 12.81: drift was taken for a step, and a time to live ended late

**Found by** the simulation: seed 4001491 at commit `e0fcf7e`.

**How it showed.** As a false `purged_through`, like [11.16](11.16-a-life-that-began-after-a-pause.md). The claim was true: the key had been given 0.53 s too long, and had yet to expire.

**Cause.** A host tells that its wall clock has stepped by comparing it with its time since boot, and then gives both readings for 2 s. It compared them only at heartbeats.
Here every host had restarted while etcd was down, and had no link for 12 s. One's time since boot ran over 4% fast, so its first heartbeat found a "step" back of 0.55 s.
The database had two replicas, no third clock decided, and a life starts by the latest reading.

The first guess was a heartbeat that had waited out a cut, as in 11.16. No round trip had been slow.

| option | |
| --- | --- |
| Allow for drift since the last comparison | A real step would then be believed at once after a quiet time. Two clocks that are wrong one after the other could expire a key early |
| **Compare every 0.5 s while there is no link** | Chosen. It costs such a host two wake-ups a second |

The test is `ALife.IsNotDrawnOutByBeginningJustAfterHostsWereAlone`. Without the fix its key lives 1.05 s too long.

## 12.81

A paused host can compare nothing, so the same happened for 2 s after a pause, if only two machines' clocks could be heard. A life was then too long by the drift during the pause, and never too short.
It takes a time since boot that runs fast against the same machine's wall clock. Linux slews the two together, so only the simulation has shown it.

**Fix.** `OwnClock` believes a step back at once if drift since its last reading explains it. A step forward is doubted as before, so nothing expires early.
Two clocks that are slow one after the other no longer shorten a life either, since [only fresh readings confirm its start](20.15-clocks-that-stood-still.md).
Holding commands back until the doubt has ended works too, but stops the database for over 2 s.

**Test.** `ALife.IsNotDrawnOutByClocksThatDriftedApartInAPause`, with the drift on the primary and on its backup.
