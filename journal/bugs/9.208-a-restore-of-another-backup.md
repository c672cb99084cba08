# 9.208: a restore reported a backup that it had not used

**Found by** a tester of the operator's tools.

**How it showed.** A restore from Monday's backup was cut off, and the catalog was lost and rebuilt. A restore from Tuesday's then succeeded, with Monday's data.

**Cause.** A rebuilt catalog has forgotten where a copy came from. The repeat then had only the comparison of files to go by, and skipped it because the in-sync set was empty, although the primary had its data already.

**Fix.** The comparison is skipped only if the catalog names this very backup as the source.

A tester of the fix saw that the error then still called the database a whole copy of this backup (9.503). It now says that the files differ.

**Test.** `CopiesTest.ARestoreWhoseSourceIsForgottenIsNotTakenForAnotherBackups`.

**Cost.** One more read of etcd for a restore. After a rebuild, a repeat from the right backup fails too if a rewrite has changed the files first; drop the copy and restore again.
