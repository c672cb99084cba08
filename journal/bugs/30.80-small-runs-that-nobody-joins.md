# 30.80: Small runs that nobody joined stopped all writes

**Found by** a test of limits by a model that had not written the engine.

With zstd and an interval of 20 minutes, sparse bitmaps stopped all of a database's writes, even deletes, beside an idle pool. A failover did not end it.

**Cause.** A flush that is a burst folds no older runs, and that is judged before compression. The pool leaves runs that total under 4 MiB on disk to a flush. So each left them to the other, until there were 96.

**Fix.** Past 24 runs the pool merges whatever their size, which is before writers are slowed at 30. Having the flush fold them was not tried: 4 MiB of such runs can be gigabytes to read, on the host.

**Cost.** A small job for about every twenty such flushes.

**Test.** `SmallRuns.BurstsThatCompressToAlmostNothingNeverStopWrites`. Its first form, with values of 2 MiB, passed without the fix, as those flushes were no bursts.
