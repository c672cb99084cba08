# 29.80: A pool with every slot busy was called half full (partly open)

**Found by** [a run on many machines](../many-machines-0.6.md). All 24 slots were busy and the pool refused requests, while `status` said 52 to 62% full.

**The report.** That share is the jobs' usual need over the capacity, so it says nothing of a catch-up. While every slot is busy and jobs are queued, the line now says so first, and calls the share an average.

**Test.** `test_status_says_when_a_pool_that_is_large_enough_is_busy`.

**What is left.** The refusals. By reading, `Worker::Serve` skips `WeighSoon` under a cap, so a tiny job holds its slot while it waits for its host. Removing that condition has not been tried. It changes what every capped worker admits, and needs measuring with hosts far away.
