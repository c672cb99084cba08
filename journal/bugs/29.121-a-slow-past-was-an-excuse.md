# 29.121 and 30.65: a host that slowed before its first writes took that for its usual

**Found by** [the last checks of 0.6](../last-checks-of-0.6.md), just after a restart (29.121), and by an audit of real processes, on hosts that had served only reads (30.65). Both were by models that had not written the code.

**How it showed.** A follower's disk took 0.2 s to sync. Writes waited for it for as long as they were watched. In the simulation, a slow processor and lost packets did the same.

**The cause.** A gauge took its first 3 s for the usual, and drag was only what exceeded that.

**The fix.** A host's past can no longer excuse more than twice what its peers' commits and laps take, or twice its own quickest round trip. Peers already sent a bound on both, so no message changed, and hosts of 0.6 serve as well.
An idle host now looks for tenants every 0.4 s, where it was every second. Over 30 seeds each, the last slow write came 4.1 to 6.1 s after the first.

**The cost.** A host whose disk was always over four times as slow as its peers', and 40 ms more, now steps aside and is replaced. A delay on every packet since before the first write still passes for distance, as it must for a host that is far away.

**Why it was missed.** Every test let hosts write for 10 s before the fault.

**The tests** are `SlowBeforeItsFirstWriteTest`, `OneWhoseDiskSlowsJustAfterItsStartStepsAsideToo`, and `NobodyIsEvictedIfAllDisksWereAlwaysSlowAndUneven` for the other side.
