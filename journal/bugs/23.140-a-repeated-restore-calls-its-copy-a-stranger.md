# 23.140: a repeated restore does not say that its copy is whole (open)

**Found by** seed 2343 of [the audit](../strict-audit.md), on its first check of C10. Version 0.4 has it too.

**How it showed.** `db restore copy --from B --password first` finished, and `db set` gave the copy another password. The same restore then said only
`there is already a database named 'copy'`. It rightly failed and set no password, but the manual promises that it says that the copy is whole. Without `--password` it does.

**Cause.** The restore in `admin/backup.cc` takes a database that refuses the given password for a stranger, and returns before `FinishCopy` compares it with the backup.

**Fix.** None has been tried.

**Why it was missed.** The audit did not check C10.

**Test.** `tests/e2e/test_repeated_restore.py` is expected to fail.
