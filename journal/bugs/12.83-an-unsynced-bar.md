# 12.83: the file that bars version 0.3 could come back

**Found by** the simulation: seed 4021191 at commit `f1d18c1`, as a removed file that took space.

**Cause.** While a log is set aside, `checkpoints/ffffffffffffffff` keeps 0.3 out of the folder. Its removal was not synced, since the next start would remove it again.
That holds only if the next start is of this version. After a power loss, 0.3 could have refused a sound folder. The file has no tenant's data.

Most folders soon write a checkpoint, which syncs the removal too. This one had no replica left.

**Fixed** by syncing the folder. The test is `IncompleteFolder.TheFileThatBarsOlderVersionsThenGoesForGood`.
