# 8.1: a slow primary did not step aside while one of its jobs ran

**How it showed.** In the audit, three databases left a slow host at once. A fourth, which it led, paid 150 ms for each commit until the fault ended.

**Cause.** A handover waits for running jobs unless the host is suffering, and being slow was not on that list.

**Fix.** It is now.

**Test.** `SlowHostTest.APrimaryStepsAsideThoughALongJobIsRunning`.

**Cost.** The job is thrown away, and begun again by the next primary. No wrong guesses.
