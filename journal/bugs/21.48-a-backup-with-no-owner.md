# 21.48: a backup of version 0.1 was taken for a stranger's

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** Restored in its own cluster, it got a generated password, and purges said that it came from an unknown database. Restored in its dropped original's place, it was refused its folder.

**Cause.** Version 0.1 wrote no `owner`, and only a repeated backup knew how to do without.

**Fix.** `FindOwner` looks for the record that has the backup's name and password hash, and was created before its moment. Salts are random, so that is proof. If the password has changed since, nothing proves the link, and the backup stays a stranger's.

**Why it was missed.** Backups of 0.1 were restored only into other clusters.

**Tests.** `BackupFolderTest.OneThatNamesNoOwnerIsLinkedToItsOriginal`, and `ButNotToANamesake`.

**Cost.** One listing of the catalog in such a restore.
