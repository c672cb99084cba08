# 25.10: an unfinished erasure took all of a replaced database's archive

**Found by** a test of the archive by a model that had not written it.

**How it showed.** The store held up `db purge --archive`, and a rewind followed. The sweep then erased every moment of the replaced database, so the rewind could not be undone, and 100 confirmed writes were gone. A drop or `--no-archive` did the same.

**The cause.** Once a database was no longer archived, `AllDue` made everything due if *any* object was to be erased. That is needed only if the newest snapshot is one of them.

**The fix.** Everything is due only if no clean snapshot is there, or, with partitions, no clean mark. And a primary no longer says that the present is archived while an erasure would take it (`Writer::CleanFrom`).
So a rewind waits for a clean snapshot. Without that second half, one that came before the snapshot would still lose its undo.

**What lost.** Making a rewind wait for the whole erasure. A store that refuses deletes, or has begun to keep versions, would then block the undoing of a mistake.

**What is left.** A drop waits for the store only briefly. If the clean snapshot has not come by then, the erasure wins, and the dropped database can't be restored. It has since learned to [say so and ask](30.120-an-archive-that-was-never-read-back.md).

**The tests.** `Rewind.CanBeUndoneThoughAnErasureIsUnfinished`, `Rewind.WaitsForASnapshotThatAnErasureLeaves` and `ArchivedPartitions.KeepTheirCleanMarksIf...`.
