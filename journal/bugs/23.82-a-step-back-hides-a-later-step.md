# 23.82: a step back hid a later step forward while the hosts were stopped

**Found by** a test of the fixes for only replicas and clocks, on real processes, by a model that had not written them.

**How it showed.** An only clock was put right, and then stepped forward while the hosts were stopped. After a standstill, `purged_through` claimed too much, as in [12.64](12.64-a-fast-clock-that-stood-still.md).

**Cause.** `StoreLeaps` wrote only when the list of steps changed, so its file kept the fast reading.

**Fix.** It also writes after a step back, unless every other host that it hears is ahead of it. For that it first gives its links 2 s to come up.

**A failed attempt.** Writing after any step back made a figure fall by almost an hour in `OneMachine.TakesNoClaimBackForRestartsOrForOneHostsClock`. There one host's clock is slow, and the others outvote it.

**Cost.** A slow only clock that is put right while the hosts are stopped now [holds the figure back](22.190-a-slow-clock-that-is-put-right.md) too.

**What is left.** A host that stops within about 3 s of the step back has not yet believed and stored it. The clock then seems to have been fast from the boot, which is the open part of 12.64.

**Test.** `AFastClockThatStandsStillUntilItIsRight.NorIfItHadBeenSetBackBeforeThatStop`.
