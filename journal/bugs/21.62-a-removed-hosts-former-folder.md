# 21.62: a removed host's former folder blocked a salvage

**Found by** a test of [20.13](20.13-a-salvage-beside-an-unmounted-disk.md)'s fix on real processes, by a model that had not written it, before any release had it.

The refusal said to start a host that no longer existed. Removing a host gives up its copies, so `FindLostFiles` now passes over its former folders too.

**Test.** `Salvage.DoesNotWaitForAFormerFolderOfAHostThatWasRemoved`.
