# 4.7: `doctor` and `status` overlooked a file that was damaged on every replica

**How it showed.** Its keys could not be read, and only `why` said so.

**Cause.** The test for it lay inside `why`, which the other reports don't use.

**Fix.** It belongs to the database's view, and so to the fleet's health, from which `status`, `doctor` and the dashboard all read. Such a database's purge is at risk.

**Test.** `Verdicts.AFileThatIsDamagedOnEveryReplicaIsNamedByEveryReport`.

**Cost.** `status --json` has one more list, `databases.damaged`. No wrong guesses.
