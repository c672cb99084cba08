# 12.6: A restore brought back a password that had been replaced

**How it showed.** A database was backed up, given a new password, dropped and restored. The old password read the data.

**Cause.** A drop cleared the record's hashes, so the restore fell back on the backup's, and only said so.

**Fix.** No restore uses the backup's. A drop keeps the last hash in the record, with an end at time zero, and a restore takes that. If the cluster has none,
it generates one. So it does if a namesake or another restore has a different password, since the kept one may have been replaced there.

| option | why not |
| --- | --- |
| A new field for the kept hash | It would wait for format 4. Every release refuses a password that has ended. |
| A key of its own in the catalog | It would not change in one transaction with the drop. |
| Always generate | Undoing a mistaken drop would lock the tenant out. |

A drop that a rebuild puts back, or of a database that was set aside, keeps no hash: that copy of the record may be stale.

**12.23.** The first fix knew a namesake by its phases, which come from the name. But a clone or a restore has its source's, so its namesake was missed, and the old password came back. Names are now compared too.

**Tests.** `CreatingTest.ACopysLastPasswordIsNotRestoredOnceItsNamesakeHasAnother`, `CreatingTest.ARestoreTakesTheOriginalsLatestPasswordEvenAfterADrop` and `ARestoreGeneratesAPasswordWhenTheLatestIsNotKnown`. A test had pinned the old behaviour as right.

**Cost.** A restore of a dropped database lists the catalog. A restore into another cluster needs `--password` to keep its clients' password.
