# 20.51: a `BLPOP` on 33 KB of names was refused as over 128 KiB

**Found by** a test of the stated limits, by a model that had not written the code.

**The cause.** `WaitFor` counted the memory that it keeps for each key beside its name.

**The fix.** Only names count. A stated limit of 16,384 keys, as for `WATCH`, bounds that memory. It is met first only by names of under 8 bytes, and earlier versions took about 2,000.

**Why the simulation and the audit missed it.** Their clients wait for a few keys.

**The test** is `Precedence.OnlyNamesCountTowardsTheLimitOnAwaitedBytes`.

**The cost.** One wait may now have eight times as many places on the primary.
