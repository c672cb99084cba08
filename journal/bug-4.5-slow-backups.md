# 4.5: a slow backup kept deleted data past its deadline

**How it showed.** Beside a backup to a slow folder, a deleted value was on the primary 27 s later, at an interval of 16 s.

**Cause.** The primary lent a copy its files for as long as the copy made progress.

**Fix.** Each file is lent until 1.02 intervals after its slice's `purged_through`, or for as long as the database's own files are as old. Backups and clones copy the oldest first.
If one has gone they take a new moment, and keep what they have.

**Test.** `tests/admin/slow_backup_test.cc`. The simulation's backups were all quick.

**Cost.** A copy that needs more than an interval never finishes, and a backup says why. No fix can avoid that: the moment that it began with must by then have left the hosts.
