# 16.65: keys that were read together were evicted before their command used them

**How it showed.** `ColdReads.TheKeysOfOneCommandAreReadTogether` took 4 reads of the disk, where it allows 3, after a change that had nothing to do with reads.
It had passed by luck. Forty such commands of 50 keys took 2 to 17 reads each, one after another.

**Cause.** A key that is read ahead joins its block's rows in the cache. Those keep their place on the clock, so the hand may be about to reach them, and it drops every row that has not been used. The command then read that key again, alone.

**Fix.** A row that is read ahead starts as used, as it would be a moment later anyway. All forty commands take 1 read.

**Test.** `ColdReads.AndNoneIsEvictedBeforeTheCommandHasUsedIt`. The simulation checks answers, and these were right.

## 16.66: a small slice came back cold from its rewrite

`ColdReads.HotKeysAreStillCachedAfterARewrite` passed by luck too, on 18 of 24 seeds. Hot keys were not read again from a run of under a quarter of the slice size, since such runs are merged all the time.
But a slice can be that small. The output of a rewrite now counts whatever its size.
