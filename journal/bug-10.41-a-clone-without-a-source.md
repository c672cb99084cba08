# 10.41: a clone whose source was dropped waited for it for ever

**Found by** a tester of the operator's tools, as a suspicion.

**How it showed.** The source was dropped while it was being cloned. The command waited out its timeout, and said that it was safe to run again, which then found no source. The clone stayed unavailable, because "its source is not serving".

**Cause.** A source that had been dropped was taken for one that was away.

**Fix.** The clone's hosts say that the source has been dropped, and so does the command at its timeout. The cluster does not drop the clone by itself, since one of its hosts may have just got the last file.

**10.49, a wrong guess,** was found by a tester of the fix. The command at first failed at once if no host had a file yet, and told the operator to drop the clone. But a copy that was under way could still finish, and be the only one. That was undone.

**Tests.** `SlowClone.FailsAndSaysWhyIfItsSourceIsDropped` and `CloneBesideADrop`, in `tests/admin/slow_backup_test.cc`. The fix costs nothing.

**Not a bug.** A slow clone was also suspected of taking a newer moment without cause. `SlowClone.KeepsItsMomentThroughIntervals` shows that it keeps its first.
