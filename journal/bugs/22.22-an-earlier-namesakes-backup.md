# 22.22: a purge said "every copy" beside an earlier namesake's backup and clone

**Found by** a test of purging on real processes, by a model that had not written it.

**How it showed.** A clone named `acme` was backed up, cloned and dropped, and its name was used again. `db purge acme` then named neither.

**Cause.** `Kinship::Of` looked for them by the latest record's phase seed alone. That is the name's, unless the database is a clone or a restore.

**Fix.** Backups, copies, strays and unknown backups go by the seeds of every database that has had the name.

**Cost.** A purge of a name that was used before may name more. **Why it was missed.** The tests' namesakes were all made by `db create`, and so shared a seed.

**Test.** `Namesakes.TheBackupsAndCopiesOfAnEarlierOneAreNamed`.

**22.173.** A test of this fix found that it left out an earlier namesake's template. Seeds and templates now come from one list of namesakes. The test is `Namesakes.SoIsItsTemplate`.
