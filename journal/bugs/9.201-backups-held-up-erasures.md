# 9.201: a running backup held up `db purge --wait`, `db drop` and `host drain`

**Found by** a tester of the operator's tools.

**How it showed.** Beside a slow backup, at the default interval, all three commands ran out of time, and a deleted value stayed in clear on the primary until the backup ended.

**Cause.** Lent files were [sealed or taken back](4.5-slow-backups.md) only at the interval's deadline. A loan was meant to end with its replica, but a replica stays until its files have gone.

**Fix.** The primary seals a lent file once a purge has been asked for and only the loan keeps it. If it can't, it lets the file go, and the copy takes a new moment. A loan ends when its host
is no longer a member, and a copy returns each file once it has it.

**Tests.** `SlowBackupInALongInterval`, in `tests/admin/slow_backup_test.cc`.

**Cost.** A purge beside a copy also waits for what the copy lacks to be written once more. A move off the lending host makes the copy take a new moment. A drop makes it fail, where it used to finish.

**Rejected.** Taking a new moment at every purge is simpler, but a tenant with a stream of erasure requests could then never be backed up.
