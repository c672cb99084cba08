# 30.121, 30.44, 30.171, 30.52: a lost catalog forgot every rewind

**Found by** tests of operators' commands, of guards and of admitted limits, on real processes, by models that had not written them.

| bug | how it showed, after `catalog rebuild` | test, in `Replaced` |
| --- | --- | --- |
| 30.121 | No command undid an earlier rewind, though its objects were in the store | `ComesBackByItsUndoAfterAnyNumberOfRebuilds` |
| 30.44 | A rewind had been killed at its switch. The name was gone, and `doctor` advised dropping the only live copy | `PassesItsNameOnThoughTheCatalogIsLostAtTheSwitch`, `ReplacedAtALoss` |
| 30.171 | `purged_through` passed a delete whose value was in the original, on a host that had been away | `IsErasedFromAHostThatMissedTheRebuildToo`, `AndPreventsAProofIfNoRecordListsIt` |
| 30.52 | `db backup` refused the database's own folder | `LeavesItsBackupsFolderToItsHeirAfterARebuild`, `EvenIfNoRecordListsIt` |

**The cause.** Only the original's tombstone knew of the rewind, and no host keeps that. Readers took a missing one for "it replaced nothing".

**The fix, and its cost.** [The heir's own record](../what-a-rewind-replaced.md) lists what it replaced, and a rebuild makes the tombstones again. A host that returns with the original now erases it.
A rebuild also renames a partition whose hosts had yet to hear of its new name.

**Why the simulation missed them.** It loses the catalog and rewinds, but seldom within a second of each other, and it tries an undo only at once.

**Rewinds from before the upgrade** had no list. `upgrade --finish` and `--offline` now make it from the tombstones (`SoDoesOneFromBeforeTheUpgrade`).

**What is left.** A record of format 6 has no field for the list, so a catalog that is lost before then takes the undo along. To go past 64 needs the list out of the record, which is in every archived object, and in a file that hosts keep and purge.
