# 21.71 and 21.73: one fast clock stopped or slowed commands that need the time

**Found by** a test of [the fix for 20.15](20.15-clocks-that-stood-still.md), which had caused both, by a model that had not written it.

**How it showed.** One of three machines had a fast clock. If another died, commands that need the time got `TRYAGAIN` (21.71). If that was only slow, they waited for it (21.73).

**Cause.** A time needs two clocks to bear it out, and the fast one never did. Nothing remembered that it had been outvoted, and only hosts were asked.

**Fix.** While clocks differ, each host's `Arbiter` holds a hearing twice a second. A clock is outvoted if two others, read *after* it, are earlier, and none seconds it.
That order is why a standstill can't condemn a right clock. Its error is then taken off its readings, so it votes again, and still shows a standstill of the primary.
The finding lapses at once if that clock is set, which its own time since boot shows, and at the next hearing if its lead changes.

- Where hosts give fewer than three clocks, it asks workers, and the members of etcd, whose replies have a `Date`. Nothing new is sent.
- Every host keeps links to two other machines, so a backup has the finding when it takes over.

`OneWrongClock.NorByABackupOnItsMachine` and `NorWhenOnlyItsMachineIsLeft` are again as they were in 0.4. The worker's and etcd's clocks decide there.

| option | why not |
| --- | --- |
| Call a clock wrong if it leaps against its own time since boot, as 0.4 did | That was bug 20.17 |
| Do so only for a leap of hours | Machines are paused overnight |
| Leave the outvoted clock out, and go by the other | It may have been put right while the other stood still: `NorByOneThatIsPutRightByAsMuchMeanwhile` |

**Cost.** Up to two more links for each host, or eight while its neighbours are down. A machine that goes by two names can count twice.

## What has no fix

A clock leaps while only two machines of any kind can be heard. That reads exactly like a pause of both, after which only one was put right: `Standstill.NorByOneThatStoodStillTooAndIsNot`.
Each history has one wrong clock, and a key between the two readings must be served in the first and not in the second. So it gets `TRYAGAIN`.
A host that restarts then has lost its findings, and does the same. `Standstill.ShouldNotBeSuspectedOfOneOfTheLastTwoClocksThatLeaps` is expected to fail.

A finding misleads if the last two machines both stand still for just as long as the error, to within 0.1 s. The fast clock is then right and the other slow. That takes two clocks that are wrong together, in the pause.

**Tests.** `AClockThatHasBeenOutvoted`, `Standstill.IsRuledOutWithoutASlowHostThatHasSteppedAside`, `TwoClocks.AreJudgedByAWorker` and `OrByEtcd`. The simulation allows errors and delays during faults.
