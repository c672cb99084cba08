# 20.45: a move failed writes that had committed

**Found by** a test of moves between distant hosts on real processes, by a model that had not written the code.

**How it showed.** With round trips of 150 ms and fast disks, a few moves in twenty gave writes `outcome unknown`.

**Cause.** A handover waited for the writes in flight to commit, but not for their heartbeats. On a distant link those leave a few milliseconds later.

**Fix.** `Primary::Pause` waits until every write that it has logged is answered, within the same 2 s.

**Test.** `Confirmations.AMoveWaitsForThoseOfWritesThatHaveCommitted`. The simulation's disks are slower than its links, so there the heartbeat came first.
