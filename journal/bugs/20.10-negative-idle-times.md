# 20.10: pending entries could not be claimed once a fast clock was put right

**Found by** a comparison with Redis under a clock that was set back, by a model that had not written the code.

**How it showed.** `XCLAIM` and `XAUTOCLAIM` with a least idle time of 0 took nothing, and `XINFO CONSUMERS` gave negative idle times.

**Cause.** Three places subtracted a stored time from the present one, and only `XPENDING` stopped at zero.

**Fix.** All use `IdleTime`, which does. As in Redis, such an entry counts as not idle until the clock has caught up.

**Test.** `Clocks.EntriesThatWereDeliveredByAFastOneCanBeClaimedOnceItIsRight`. The simulation never sets a database's only clock back.
