# 23.80: Old copies of an only replica still served

**Found by** a test of copies by a model that had not written the code.

**Fixed in 0.6, where [no database has one replica](../two-replicas-at-least.md).** Commit da079660 had cures, and [was reverted](../third-checks-of-0.5.md#tries-to-break-the-fixes). What follows is from reading, and untested.

23.80: `FindOutdated` skips a noted database that the folder lacks. With the folder's id in `LogEnd`, a stand-in could be told from the true folder. The original is likely refused because `LatestLogEnds` notes an epoch that has no write.

23.81: `KeepLogEndsNoted` does not write its note again after the catalog is lost. 23.83: logs are noted for the host, not for each folder. Neither cure in da079660 needs the rule that failed.

**Test.** `StoredWithOneReplica.ThenLosesNoWriteWithItsFirstDisk`. No note is written any more, so the three scenes are one.
