# 9.205: a receipt did not say that a restored database may have other backups

**Found by** a tester of the operator's tools.

**How it showed.** A database was backed up to two folders and dropped, and the catalog was lost and rebuilt. It was restored from one folder. A purge's receipt named that one, and said nothing of any other.

**Cause.** A line of descent was [known to be older than a rebuild](4.2-every-copy.md) only by a record that the rebuild had put back. A dropped database leaves none.

**Fix.** A restore whose backup is of a database that the catalog has no record of notes that beside the backup's place. Purges of it and of its copies then say that other backups and copies are unknown.
That is as true of a backup from another cluster.

**Test.** `AndSoDoesOneOfWhatIsRestoredFromADatabaseThatItForgot`, in `tests/admin/sight_test.cc`.

**Cost.** One more key in etcd for such a restore, from format 3. Before that, purges say that backups may be unknown anyway.

**Rejected.** Comparing the backup's time with the rebuild's would rest on two clocks, and the next backup to that folder would replace the time.
