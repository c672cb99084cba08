# 31.44, 31.43, 31.120: the child of a split that a rebuild did without

**Found by** a test of splits with a lost catalog, on real processes, by a model that had not written them. 31.120 was found by reading during the fix, and then shown on real processes.

**The scene.** Only hosts that `catalog rebuild --accept-loss` does without know of a split. The parent goes on with all of its slots, and those hosts return with the child.

| bug | how it showed | the cause | the fix | test, in `AbandonedSplitTest` |
| --- | --- | --- | --- | --- |
| 31.44 | **The next split lost 48 of 300 keys,** or hung | The new child had the old one's id and version, so the host kept the old record, with its other slots | A rebuilt database's child begins past any lost version and epoch | `SplitAgainTest`, `ANewChildTakesNothingFromTheLogOfAnOldOne` |
| 31.120 | **A plain second rebuild undid 150 of 300 writes,** if the child had begun | All of the child's replicas agreed, so it was put back, and the parent let go of its slots | A child whose slots an earlier partition serves is not put back. The rebuild asks for its split again | `AnotherRebuildKeepsWhatTheParentHasTakenSince`, `EvenIfThatIsNotServing` |
| 31.43 | `purged_through` passed a delete whose value was in the child's links | A proof looked at no replica that the catalog lacks | It asks for every child that a rebuilt database could have, and is unknown while one has data | `NoPurgeIsClaimedUntilItsFilesAreGone` |

[An abandoned split](../an-abandoned-split.md) has the options. `doctor` also took such a child for a database that had lost its first partition, and now counts it with its own.

A host that was only cut off may still be seeding the old child. So a replica reads its record again before it asks for slots, and gives up a seed once its record has been overruled. No test reaches these two races.

**The cost.** Each split reads one more record. A proof for a database that has been rebuilt makes one more call to each host, and `db set --partitions` surveys the fleet. Such a database's children hold an ordinary first election, which takes longer, while their parent serves.
