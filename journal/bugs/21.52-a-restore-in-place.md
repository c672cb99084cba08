# 21.52: a restore in a dropped database's place was mistaken for another

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** (a) The restore was cut off, a nightly backup failed, and the repeat kept a password that nobody had seen. (b) A repeat generated a password where a first run gives the dropped database's. (c) After a rebuild, the folder refused the restored database.

**Cause.** (a) The backup wrote `owner` before it had anything, so the unfinished copy became its own original. (b) The copy counted as an heir with another password. (c) The proof of descent lay in keys that no rebuild puts back.

**Fix.** (a) `owner` changes just before the index does, and an unfinished restore is never its own original. (b) went with the fix of 20.19. (c) Such a database's id is half random, and half a checksum of that and of the backup, so it carries the proof itself. A field in the record would have needed a new format, and a note in the folder would fail where that is read-only. A shared password proves too little: a trial restore in another cluster must not take the folder over.

**Why it was missed.** No test ran a backup or a rebuild between a restore and its next step.

**Tests.** `BackupFolderTest.ABackupThatFailsDoesNotMakeAnUnfinishedRestoreItsOwnOriginal`, and the four that follow it.

**Cost.** One in 2^32 databases of the same name would pass for an heir. The check of what a repeat would destroy still applies to it.
