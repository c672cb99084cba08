# 9.307: `purged_through` left out a removed host that had rejoined

**Found by** the audit.

**How it showed.** A host was removed while it was down, and later started with its old disk. For up to a second after its `/ready`, the figure was past a delete whose value was in its files.

**Cause.** Only the controller made such a host a holder again, once a second. The replica left that to it, so the host had nothing to wait for. If an operator had said that the disk was wiped, or in
format 1, nobody did: the replica looked at its record before its host had registered again, and not afterwards.

**Fix.** A replica that has data and is no holder waits until its host has rejoined, and then makes itself one. The host is not ready until then.

**Test.** `AHostThatWasRemovedCountsAgainFromTheMomentThatItIsReady`, in `tests/admin/old_disk_claims_test.cc`.

**Cost.** Such a host is ready one swap for each old replica later. The controller made those swaps before.
