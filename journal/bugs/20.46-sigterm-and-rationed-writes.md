# 20.46: a SIGTERM failed forwarded writes that waited for `--max-ops`

**Found by** a reading of the code against the promises.

**How it showed.** 24 clients wrote through another host to a database with a limit of 50 a second. When its primary was stopped in order, some got `outcome unknown`.
The fix for [21.24](21.24-jobs-lost-in-a-failover.md) hid that for plain writes, which the forwarder now sends again. Scripts still failed, and so did every write before `upgrade --finish`.

**Cause.** A request sleeps for up to 0.5 s for its ration, where no handover sees it. The host could exit after 0.4 s.

**Fix.** Before it exits, a host waits up to a second for all that has been forwarded to it so far to be answered (`Router::Drain`).

**Cost.** A stop can take that much longer.

**Why it was missed.** No test stopped a host whose database was at its limit.

**Test.** `RationedForwards.AreAnsweredBeforeTheirPrimaryExits`.
