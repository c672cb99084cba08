# 22.100: with one replica, locks ended early after its clocks had stood still

**Found by** [records of clients under faults](../checks-of-0.5.md), seeds 921111, 921121 and 921153, checked by a model that had not written the code.

**How it showed.** A lock that was taken after the pause began by the slow clock. Once that was put right, or the database moved, the lock ended early by the length of the pause.

**Cause.** A database with one replica went by its host's clock alone, and no request's time was checked, though other hosts could be heard. A fast clock expired its keys for good.

**Fix.** Each host keeps links to two other machines (`Neighbours`), and a lone replica goes by the same rules as any database. A new primary first waits until one answers, for up to 3 s.

The first version fell back on its own clock as soon as the last neighbour refused a call. The random test then ended locks early while that one rebooted, and in 3 seeds of 800 expired keys by a fast clock. It now waits those 3 s too.

**Cost.** Its commands that need the time wait for a neighbour's heartbeat. If both neighbours freeze, they wait up to 3 s. In a cluster of two machines, the other's fast clock can now [refuse them](21.71-an-outvoted-clock.md).
The tests of an only clock had used a lone replica among five machines. They now put its fellow hosts on its machine, and assert what they did.

**What has no fix.** A lone replica that reaches no other host within 3 s, or whose last neighbour has [stopped in order](22.84-waiting-for-a-host-that-had-stopped.md), goes by its own clock and [any lead that it last heard](22.80-a-dead-neighbours-fast-clock.md). A pause leaves no trace in the machine that was paused.
Refusing instead would stop every time to live on the survivor of two machines, and etcd tells its time only to the second. This is the promise's limit of an only clock that is wrong.
A fast clock then expires keys early too. Seed 5206 of the random test, one in 300, showed that with one neighbour dead and the other paused for 3.5 s.

**Tests.** `StandstillOfALoneReplica`, `ALoneReplica` and `RandomStandstills.NorOfALoneReplica`. `ShouldEndNoLockEarlyThoughNoOtherHostIsLeft` is expected to fail. The simulation gives no wrong clock to a cluster with one replica, since it also cuts hosts off.
