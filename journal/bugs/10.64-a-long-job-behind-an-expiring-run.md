# 10.64: a long job hid behind a run that would expire

**Found by** a review of the fix for [7.12](7.12-advised-pool.md), which caused it.

**How it showed.** On a capped pool, a tenant writes 1 MB that lives for 0.95 of an interval, and then 8 MB that last. Its purge was 65 s late, where 17 s is allowed.

**Cause.** A slice whose oldest run will expire in time is not split, and does not ask early. Here that put the deadline off by only a second, and left a job of 80 s.

**Fix.** A slice waits so only if all of its runs expire within an interval.

**Test.** `ExpiringRuns.DoNotPutOffTheCuttingOfWhatOutlivesThem`.

**Cost.** A slice that goes from short-lived keys to lasting ones may be rewritten with a run that would have left by itself.
