# 29.192: A purge was late under a primary with a slow disk (11.12 again, open)

**Found by** seed 29102441 on 1c360849: "a purge deadline was missed: a value deleted by FLUSHDB is still on disk".

The interval was 8 s, so the bound was 13.4 s. The primary's disk became slow, adding about 0.5 s to a write, and stayed so under writes. It stepped aside only after 15.2 s, just after the 15 s in which the check counts a failover as an outage.

| the value left | after (s) |
| --- | --- |
| the two sound followers | 14.7 |
| the slow primary | 16.7 |

Each host's `purged_through` passed the deletion only after its own copy had gone, so no claim was false, and no data was at risk. This is the kind of [11.12](11.12-late-beside-a-slow-host.md), except that the slow host led, so the sound hosts were late too. Which step of the rewrite took the time was not traced. The check is unchanged, so the seed still fails.
