# 5.3: an evicted backup's stuck folder stopped flushes for an hour

**How it showed.** One of a backup's two disks stuck while a flush's file arrived. It was evicted, and still writes were refused: `held back ... waiting to be flushed`.

**Cause.** The primary waited for every backup's fetch, and counted on the link to fail. With several folders the link stays up.

**Fix.** That wait ends when commits no longer need the backup, whatever the reason.

**Test.** `Folders.AFollowersThatSticksAsAFileArrivesHoldsUpNoFlushOnceItIsEvicted`.

**Cost.** None.

**Wrong guess.** Ending the wait when the backup detaches is too early: it may attach again, and is still needed.
