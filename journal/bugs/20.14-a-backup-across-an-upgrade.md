# 20.14: a backup that spanned `upgrade --finish` was never asked about

**Found by** a check of what the code assumes, on real processes, by a model that had not written it.

Its restore ignored `--old-expiries`, and a busy queue ran out.

**Cause.** `Download::Attempt` took the settings before its copying, and the format after. So the backup was of format 4, which should have the answers, and had none.

**Fix.** The format is read on both sides of the moment and its settings. If it has risen, the backup takes a new moment.
For the backups that 0.4 has made, a restore also asks if the original has an answer that the backup lacks. In another cluster nothing shows that.

**Why it was missed.** The simulation does not look at old expiries in what it restores.

**Tests.** `OldExpiries.ABackupThatSpansTheUpgradeIsAskedAbout` and `SoIsOneThatVersion04TookForItsOwnFormat`.
