# 8.102: replicas stayed on a full disk although a host was spare

**How it showed.** In a sweep of the simulation: seeds 705451 and 705582 of ba63e99. Over a minute after a disk had filled, a database still refused writes, or lacked a sound copy.

**Causes.**

- A host with several folders shed one replica at a time, and named the next only once the last had been erased. Erasing takes room for a log segment, so on a disk that
  another program had filled, the first never went. A largest replica that fitted nowhere else held up the rest in the same way.
- The controller looked at a full host's databases once, when it first heard that the host was full. One that could not move just then waited for the next round of balancing, ten minutes later.
  In format 1 nothing else moves a replica that has been evicted for lack of room.

**Fix.** For every 10 s that a folder has refused writes, it names one more replica. The controller looks again after each round of usage reports in which a host with replicas is nearly full.
That look moves only replicas on such hosts, so balancing still does not chase sizes.

**Tests.** `FoldersWithASpareHost.OneThatIsFullShedsThemAllThoughItCanEraseNone`, and `ALastingFault.ThatFillsADiskWhileNoOtherHasRoomHasItsReplicaMovedOnceOneHas`.

**Cost.** While a large replica is being copied off a folder that refuses writes, smaller ones leave too, though they might have stayed.
