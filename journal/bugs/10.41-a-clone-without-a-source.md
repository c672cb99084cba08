# 10.41: a clone whose source was dropped waited for it for ever

**Found by** a tester of the operator's tools, as a suspicion.

**How it showed.** The source was dropped while it was being cloned. The command waited out its timeout, and said that it was safe to run again, which then found no source. The clone stayed unavailable, because "its source is not serving".

**Cause.** A source that had been dropped was taken for one that was away.

**Fix.** A host of the clone says that the source has been dropped only after its own copy has failed, and no later one can succeed. Once every host of the clone says so, the command fails and tells the operator to drop the clone. `db create --from` does the same.

While one of those hosts does not answer, it may have just got the last file. So the command then waits out its timeout, says that it can't be run again, and advises no drop. For the same reason the cluster never drops the clone by itself.

**Wrong guesses.** The command at first failed at once if no host had a file yet, and told the operator to drop the clone. A tester of the fix showed that a copy that was under way could still finish, and be the only one (10.49).
The next version only named the cause at the timeout, and still called a repeat safe.

**Tests.** `SlowClone.FailsSoonAndSaysWhatToDoIfItsSourceIsDropped`, `GivesNoVerdictOnADroppedSourceWhileOneOfItsHostsIsSilent` and `CloneBesideADrop`, in `tests/admin/slow_backup_test.cc`.

**Cost.** One more read of etcd, when a copy fails. No format changes.

**Not a bug.** A slow clone was also suspected of taking a newer moment without cause. `SlowClone.KeepsItsMomentThroughIntervals` shows that it keeps its first.
