# 30.63, 30.64: A flushed script stayed, and a stored one was called missing

**Found by** an audit of real processes under faults, by a model that had not written the code.

`EVALSHA` copies a script to its partition from any other that has it.

**30.64.** The search gave the others 1 s, and took silence for absence. So it said `NOSCRIPT` while the partition with the script failed over. It now ends when one has the script or all have answered, and otherwise gets `TRYAGAIN`.

**30.63.** `SCRIPT FLUSH` reaches the partitions one by one. A script in use was copied from one that it had yet to reach into one that it had passed, and so was never purged. From format 7 each flush has a number, from the first partition. For five minutes a partition takes copies only from those that its last flush has reached too (`redis/script/flushes.h`).

| not built | why |
| --- | --- |
| Flush again until nothing is found | A copy may be on its way through the last pass |
| Look at the source again after copying | The flush may reach the source just after that |
| Keep the number for good | After a flush that failed half way, some partitions' scripts would never be found from the others |

**Tests.** `RoutingTest.AScriptIsNotCalledMissingWhileThePartitionThatHasItIsSilent`, `AFlushIsNotUndoneByACopyFromAPartitionThatItHasYetToReach` and `ScriptsAreFoundInOtherPartitionsAfterAFlushAndASplit`.

**Cost.** While any partition is down, `EVALSHA` of a script that no other has waits, and gets `TRYAGAIN` where it got `NOSCRIPT`. A flush and a copy each take one more round trip.

**What is left.** A partition at its quota stores no first number, as it stores no new script. If it gets room in the middle of a flush, it can still take a copy.
