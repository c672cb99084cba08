# 31.80: a share of `--max-ops` that came late cost a tenant a part of its limit

**Found by.** `PartitionLimits.HalfOfThemMayMoveWithNoPause`, when other changes shifted its random numbers. Over 60 such shifts it failed 6 times before those changes.

**How it showed.** A tenant sent half of its limit, in bursts, and moved from one partition to another. The last piece of its second burst there got `TRYAGAIN`.

**Cause.** The new partition asks for a share when it has seen one batch, and can ask again only 0.1 s later. For that time it earned too little, and at exactly its share it never made that up.

**Fix.** A larger share counts from when a request first had to wait for it. The test then passed with each of 120 shifts.

**Cost.** As shares move, a database can pass its limit by a further tenth of a second's worth.

**Test.** `PartitionLimits.EvenIfTheyComeInPieces`.
