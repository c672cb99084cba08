# 23.130 and 23.131: slow disks and links at an interval of 20 minutes (open)

**Found by** a check of whether [11.12](11.12-late-beside-a-slow-host.md), 6.12, 10.21, 10.23 and 10.65 hold at the shortest interval that is promised.

These are single runs on simulated hosts. Each fault lasts, for two intervals where there is no leaver. The lateness allowed is 65 s.

| bug | fault | as it was found | made worse |
| --- | --- | --- | --- |
| 11.12 | One host of three syncs slowly | 2 s for a sync: 2 s late | 8 s: **a host's `purged_through` never moves** |
| 11.12 | It sends slowly | 3% held up for 1.5 s: not late | 1 s for every message: **likewise** |
| 10.21 | A leaver sends slowly | 2.5 s for every message: gone in 20 s | 5 s: **still there after two intervals** |
| 6.12 | All disks are slow, under writes to 400 slices | 50 to 100 ms: in time | 100 to 200 ms: **74 s**. 0.5 to 1 s: **180 s** |
| 10.65 | And the primary restarts | 24 to 48 ms: in time | 100 to 200 ms: 68 s, to which the outages add some allowance |
| 10.23 | The primary and its heir can't reach the pool | In time | It is total already |

So each holds at 20 minutes with its own fault, however long that lasts. None was shown to hold with the fault scaled as the interval was, by 150.

**23.130** is the first three rows. The cause was not traced. The guess is that limits of a few seconds on catching up, and on a leaver's proof, don't grow with the interval, so such a host is in effect away.
The tenant's writes went on, with 30 keys after each 2 s. With a quarter as many, the first two rows were in time over one interval.

**23.131** is the fourth. It was not traced either.

## The exception in the promises must stay

An interval of 8 s allows 5.4 s of lateness. A replica must store a rewrite's file, its edit and a checkpoint, and then remove the old file, one after another. At 2 s for a sync those alone take longer, and
`AHostThatStaysSlow.ShouldAtAnIntervalOfSecondsToo` still fails. Asking earlier [did not cure 6.12](6.12-scattered-writes.md#still-open), and nothing foretells the first slow sync.

**Tests.** `LastingSlowness.*`, of which three are expected to fail. The others are the tests of `Crowded`, `SlowHostTest` and `CutFromThePool` at the shortest interval that is promised.
