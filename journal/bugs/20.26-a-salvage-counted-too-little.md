# 20.26: a salvage reported 128 bytes when 10 MB had gone

**Found by** a test of the runbook on real processes, by a model that had not written it.

**Cause.** Only the blocks that could not be read were counted. But one had the key of a large hash, whose members are alive only through it. A list likewise loses the leaves beneath a lost page.

**Fix.** `SalvageStep` weighs each collection whose key can't be read, gives up a file, and counts those whose keys have gone. Weighing afterwards lost, since orphans may be deleted at once.
Files of members are given up first, so that the rest can be weighed. Mending a list counts the sound pages that it drops.

**Cost.** For each file of keys that is given up, a look at every large collection's key.

**Why it was missed.** Tests checked what a salvage keeps, and not its figure.

**Tests.** `Salvage.CountsTheMembersThatGoWithAKey` and `SalvagedCollections.TheLeavesThatAListDropsAreCounted`.
