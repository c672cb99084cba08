# 23.82: a step back hides a later step forward while the hosts are stopped

**Found by** a test of the fixes for only replicas and clocks, on real processes, by a model that had not written them.

**Open.** An only clock is put right, and then steps forward while the hosts are stopped. After a standstill, `purged_through` claims too much, as in 12.64.

**Cause.** `StoreLeaps` writes only when the list of steps changes, so its file keeps the fast reading.

**What was tried.** Writing the file after any step back cured the case. But `OneMachine.TakesNoClaimBackForRestartsOrForOneHostsClock` then failed, with a figure that fell by almost an hour, so it was undone.
