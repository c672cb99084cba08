# 30.2, 30.1: `db set` missed a child that split off meanwhile

**Found by** a test of the core on real processes, by a model that had not written it.

**How it showed.** After `db set --max-ttl` had succeeded beside a split, some writes never expired (30.2). After `db set --replicas`, some partitions kept the old number for good (30.1).

**The cause.** The command listed the partitions once. A child that was added next copied a parent that had yet to be changed. The controller brought it the settings a second later, and the number of replicas never.

**The fix.** `catalog::CoverPartitions` does a step for every partition, and then for each new one, until none is new. Any later child copies a parent that has had it. Both changes go through it. The number of replicas waits for a child to begin, since until then the controller keeps it on its parent's hosts.

**The tests** are in `SetBesideSplitsTest`, at twelve moments of a series of splits. Ten of each twelve failed.

**The cost.** One more read for each change. `db set --replicas` may last as long as a series of splits does, and fails if a child can't begin.
