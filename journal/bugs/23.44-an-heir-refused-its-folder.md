# 23.44: after a rebuild, a restored database was refused its backup folder

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** Back up, drop, lose etcd, rebuild, and restore under the same name. A backup to that folder then failed: "holds the backup of another database".

**Cause.** A restore becomes the heir only if the catalog has the dropped record, which the rebuild had lost.

**Fix.** If the database has the backup's name and was restored from it, and a rebuilt catalog doesn't know the original, the backup asks, or needs `--yes`, once. Taking the folder unasked was rejected: the original may be alive in another cluster, and nothing tells the two cases apart.

**Why it was missed.** It takes a rebuild between the erasure and the restore.

**Test.** `OutcomesTest.AnHeirWhoseOriginalARebuildForgotGetsItsFolderOnTheOperatorsWord`.
