# 22.84: a lone replica waited for a host that had stopped

**Found by** a test of the fix for [22.100](22.100-a-lone-replicas-clock.md), on real processes, by a model that had not written it.

**How it showed.** Of two machines, the one without the database got a SIGTERM. `SET EX` on the other stalled for 2.9 s.

**Cause.** That fix waits 3 s for any neighbour that was just lost.

**Fix.** It does not wait for one whose last heartbeat said that it was leaving. It still does if its own clock was set forward or outvoted, since what expires stays gone (22.81).

**Cost.** After an orderly stop, the open part of 22.100 begins at once, and not 3 s later. After a kill the wait remains. So does a round trip to the only other machine, however far that is.

**Why it was missed.** No test stopped a lone replica's neighbour in order.

**Tests.** `ALoneReplica.DoesNotWaitForANeighbourThatStoppedInOrder`, and `NorWhileTheOnlyOtherHostRestarts` for the fast clock.
