# 22.100: with one replica, locks ended early after its clocks had stood still

**Ended in 0.6** by [two replicas at least](../two-replicas-at-least.md), and [a second machine's clock for each reply](../one-machine-or-several.md). That also removed the fixes below, and that page names the tests.

**Found by** [records of clients under faults](../checks-of-0.5.md), seeds 921111, 921121 and 921153, checked by a model that had not written the code.

**How it showed.** A lock that was taken after the pause began by the slow clock. Once that was put right, or the database moved, the lock ended early by the length of the pause.

**Cause.** A database with one replica went by its host's clock alone, and no request's time was checked, though other hosts could be heard. A fast clock expired its keys for good.

**Fix.** Each host keeps links to two other machines (`Neighbours`), and a lone replica goes by the same rules as any database. A new primary first waits until one answers, for up to 3 s.

The first version fell back on its own clock as soon as the last neighbour refused a call. The random test then ended locks early while that one rebooted, and in 3 seeds of 800 expired keys by a fast clock. It now waits those 3 s too.

**Cost.** Its commands that need the time wait for a neighbour's heartbeat. If both neighbours freeze, they wait up to 3 s. In a cluster of two machines, the other's fast clock can now [refuse them](21.71-an-outvoted-clock.md).
The tests of an only clock had used a lone replica among five machines. They now put its fellow hosts on its machine, and assert what they did.

## With no other host left

A lone replica that reached no other host within 3 s, or whose last neighbour had [stopped in order](22.84-waiting-for-a-host-that-had-stopped.md), still went by its own clock and [any lead that it last heard](22.80-a-dead-neighbours-fast-clock.md).
Seed 5206 of the random test, one in 300, expired keys early with one neighbour dead and the other paused for 3.5 s. That had been called an only clock, but workers have clocks too.

- A reply that rests on the time now waits for the clock of a worker on another machine (`Arbiter::AskWorker`), and allows for its lead. Another worker, or etcd, can outvote that one.
- A step forward expired keys at once, half a second before a [hearing](21.71-an-outvoted-clock.md) would have outvoted it. The time now waits for the 2 s in which a step is doubted.

**Cost,** only while no other host is heard. Such a reply waits for a round trip or two to a worker. Silent workers hold it up once, for 0.5 s each and three at most. A fast worker that nothing outvotes counts like a fast neighbour.

**What has no fix.** With no worker on another machine either, nothing shows a pause: it leaves no trace in the machine that was paused. That run reads just like one with no pause, in which the survivor of two machines must serve.
This is the promise's limit of an only clock that is wrong. It holds if etcd is on that machine too.
A step forward that fewer than two other machines can outvote is believed after those 2 s.

**If etcd is elsewhere, a fix is possible, and none was built.** It tells its time only to the second, in a reply's `Date`.

| way | gain | cost |
| --- | --- | --- |
| Read it once for each command | A lock ends at most 1.2 s early, which still breaks the promise | `ReadClocks` waits 0.5 s for any silent member. A fast member that nothing outvotes refuses commands |
| Wait for its second to turn | The promised 0.2 s | That, and up to 1 s for each command that needs the time |
| Start each life at the end of its second | No lock ends early | With no fault, keys are served up to 1 s after their end |

**Tests.** `StandstillOfALoneReplica`, `ALoneReplica` and `RandomStandstills.NorOfALoneReplica`. Of `ALoneReplicaWithNoOtherHostLeft`, `ShouldEndNoLockEarlyThoughNoWorkerIsLeftEither` is expected to fail. The simulation gives no wrong clock to a cluster with one replica, since it also cuts hosts off.
