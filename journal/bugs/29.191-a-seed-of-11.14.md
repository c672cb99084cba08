# 29.191: Two replicas waited beside a removal that was cut off (11.14 again, open)

**Found by** seed 29101523 on 1c360849: "needs a second copy and is waiting for host-2".

It looked like [29.1](29.1-two-replicas-and-two-failed-folders.md), but it is [11.14](11.12-late-beside-a-slow-host.md#1114). Of three hosts, one restarted without a folder that had lost its label, and held one of the database's two replicas there. The only other host had sound folders, but a `host remove` that never finished had left it draining. So there was nowhere to put a second copy.

The database answered `TRYAGAIN`, and nothing was lost. In a replay in which the operator undrains the hosts first, it was in sync again 0.2 s later, and every check of the seed passed.

`Folders.OneThatFailsShouldNotStopTwoReplicasWhileTheOnlyOtherHostDrains` is the expected failure. The simulation's check is unchanged, so the seed still fails.
