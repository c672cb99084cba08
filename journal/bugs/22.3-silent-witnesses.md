# 22.2 and 22.3: slow links and the time

**Found by** a test of replication on real processes, by a model that had not written the code.

## 22.3: a stale clock bore itself out

**How it showed.** A primary stood still for 0.6 s. Its backups' answers were slow, and then lost. A lock got `OK`, and ended 0.6 s early.

**Cause.** With no link up, `Confirmations::Poll` took the database to be on one machine, whose clock is enough.

**Fix.** That now holds only while every in-sync backup is attached, and so is on this machine. It costs nothing, since no request is answered without them.

**Test.** `AStandstill.IsNotHiddenByAnswersThatAreDelayedAndThenLost`. `RandomStandstills` changed no link during a request.

## 22.2: distant hosts refused a key near its end

**How it showed.** With round trips of 200 ms and right clocks, `GET` of a key shortly before its end got `TRYAGAIN`.

**Cause.** A peer's clock is known only to within a round trip, and a key whose end lay in that doubt was refused like one between two clocks that differ.

**Fix.** If the doubt is under a second, the transaction waits until the key has surely expired, and is run again. It gives up after 2 s, as one that lists many such keys may.

**Cost.** Such a command takes longer by up to that doubt.

**Test.** `DistantHosts.RefuseNoKeyNearItsEnd`. The simulation allows errors while links are slow.
