# 10.49: a clone was called lost while it could still finish

**Found by** a tester of the fix for [10.41](10.41-a-clone-without-a-source.md), which had caused it.

**How it showed.** A source was dropped just after a clone of it had begun. The command failed at once, and told the operator to drop the clone. But the clone got its data, and was then the only copy.

**Cause.** The command took "no host has a file yet" for "no host will get one". A copy that was under way could still finish.

**Fix.** The command now fails only once every host of the clone has said that its own copy has failed for good.

**Test.** `CloneBesideADrop.FailsOnlyIfItGetsNoData`, in `tests/admin/slow_backup_test.cc`.

**Cost.** While one of those hosts does not answer, the command waits until its timeout.
