# 22.132: a worker lost its job when its own host was paused as the primary

**Found by** a reading of the fix for [21.24](21.24-jobs-lost-in-a-failover.md).

**How it showed.** The primary logged a pop from a client of its own, and stood still until it was replaced. It then said `outcome unknown`. Its successor had committed the pop.

**Cause.** Results were kept only for forwarded writes.

**Fix.** They are now also kept for a local write whose client may hold a job: a pop from a list, the write that records the job, or a worker's heartbeat (`QueueWork::may_hold_job`).
The old primary asks its successor, as a forwarder does. It takes 0.5 s for that even if the request's 4 s went by in the pause, so results are kept for 30 s, not 5.

**Rejected.** To keep every write's result, which would slow plain writes.

**Cost.** Such a write's reply is copied on each replica. If its host is cut off, `outcome unknown` comes after 4.5 s, not 4.

**Why it was missed.** The fix's tests used only hosts that were never harmed.

**Test.** `HeldResults.AWorkerAtAPausedPrimaryGetsItsJobAndFilesIt`.
