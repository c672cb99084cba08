# 20.13: a salvage erased keys that were sound on a disk that was not mounted

**Found by** a test of the runbook on real processes, by a model that had not written it.

A file was damaged on two hosts, and the third started before its disk was mounted. `db salvage` said that no replica had a sound copy, and erased 77 of 500 keys.

**Cause.** `FindLostFiles` looked at the record's holders, and not at its former folders.

**Fix.** It refuses while the record lists one, and names it. Only naming it in the question lost, since `--yes` answers that unread.

**Cost.** A disk that has really gone must be given up, with `--give-up-folder`, before a salvage.

**Why it was missed.** No test had damage on two replicas and a late mount on the third.

**Test.** `Salvage.WaitsForADiskThatIsNotMounted`.
