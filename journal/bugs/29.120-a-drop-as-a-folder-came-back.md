# 29.120: a folder stayed named after it had erased a dropped database

**Found by** the audit of the promises on real processes, by a model that had not written the code.

**How it showed.** A host went back to a data folder that it had left, and a database was dropped within a second. For good, `purges` and `doctor` then said that the host no longer finds that folder, and that it holds old data. Nothing was lost, and no erasure was claimed.

**The cause.** The roll call leaves such an entry to the replica in that folder, which takes it back once it has the folder's id. The replica had erased itself and gone before that.

**The fix.** While the record lists any folder of its host, an erased replica waits for the roll call, and corrects the record, before it withdraws. A crash in between leaves it a holder, so it tries again.

**The test.** `FormerFolderAndADrop.IsNotNamedOnceItHasErasedTheDatabase`. Five of its eight delays fail without the fix.
