# 10.20: a host that could dial nobody was made primary again and again

**Found by** a tester of the core, as 30 s of `TRYAGAIN` from a primary that could dial neither hosts nor workers.

**How it showed.** In the simulation the epoch rose 119 times in 600 writes. The database was down for 2 s of every 3, for as long as the firewall stayed.

**Cause.** The backups took over, and dialled the old primary, which then looked sound. It was still the preferred primary, so it got the database back, reached no backup, and lost it.

**Fix.** Before a handover the heir is asked whether it could lead. It now also dials the host that asks, and says no if that takes over 0.1 s. It is asked over and over for a second, and then again after 0.25 s, and twice as long each time, up to 30 s.
A primary that has to give the database up hands over all the same, since the heir may well reach the others.

At first it was asked only once each time. A tester of that fix found that a distant heir then never got the database after a fault: its dial took over 0.1 s, and the unused link had closed by the next question.

**Tests.** `OneWay.APrimaryThatCanDialNobodyGivesWayUntilItCan`, `ADistantHeirIsHandedTheDatabaseOnceItCanDial` and `APrimaryThatMustGoHandsOverToAHostThatCannotDialIt`. The simulation missed it because it barred one peer at a time.

**Cost.** A handover waits for that dial, if the heir has no link to the primary yet. After a long fault it may begin 30 s late. Requests are served meanwhile. A `db move` that only changes the primary does not finish while the new one can't dial the old.
