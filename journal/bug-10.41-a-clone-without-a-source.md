# 10.41: a clone whose source was dropped waited for it for ever

**Found by** a tester of the operator's tools, as a suspicion.

**How it showed.** The source was dropped while it was being cloned. The command waited out its timeout, and said that it was safe to run again, which then found no source. The clone stayed unavailable, because "its source is not serving".

**Cause.** A source that had been dropped was taken for one that was away.

**Fix.** The command fails at once. It and the clone's hosts say that the source was dropped, and to drop the clone. The cluster does not drop it by itself, since one of its hosts may have just got the last file.

**Test.** `SlowClone.FailsSoonAndSaysWhatToDoIfItsSourceIsDropped`, in `tests/admin/slow_backup_test.cc`.

**Cost.** One more read of etcd each time that a command looks at a copy that has no file yet.

**Not a bug.** A slow clone was also suspected of taking a newer moment without cause. `SlowClone.KeepsItsMomentThroughIntervals` shows that it keeps its first.
