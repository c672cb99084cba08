# 22.112: `db verify` called a sound database damaged during a move or a drop

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** Beside drains, 3 runs of 126 said that a file "is missing, or awaits repair". With the fix none did.

**Cause.** It asked every member, even one that a move had only begun to fill. And it went by the record from before its reading, which can take hours.

**Fix.** While as many replicas are in sync as are wanted, only those count. It reads the record again afterwards, reads any replica that has joined, and says so if the database was dropped.
Waiting for the move lost, since that is paced and may take hours. `db salvage` still asks every member.

**Cost.** One more reading of the catalog. **Why it was missed.** The simulation verifies once everything has settled.

**Tests.** `CrossingTest.AReplicaThatIsStillBeingMovedInIsNoProblem` and `ADropDuringAVerifyIsNotCalledDamage`.
