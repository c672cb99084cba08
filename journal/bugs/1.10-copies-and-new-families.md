# 1.10: a copy had the files of a family that its settings lacked

**How it showed.** A backup beside `db set --add-family` removed the previous one and could not be restored. A clone never served.

**Cause.** Both read the source's record before they asked for its files.

**Fix.** `admin::Export` reads the record before and after, and tries again if the families differ. A backup must pass the check that a restore makes before it replaces the last.
A clone's first primary compares families after the export, and gives the clone those that it lacks, in the source's order.

**Test.** `CopiesTest.ABackupHasAFamilyThatWasAddedAsItBegan` and `SoHasAClone`. The simulation's random runs added no families.

**Cost.** One more read of the catalog for each export. No new format.

**Rejected.** Cutting the extra family out of the manifest: a key that was moved into it would be in neither place.
