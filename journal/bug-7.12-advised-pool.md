# 7.12: the pool that `status` advises is late under a short retention (open)

**How it showed.** `make bench BENCH=metrics-steady-0.15` was 18.7 s late on the advised pool, where 12.5 s is allowed. After the fix for 6.9, one run on a very busy machine was advised 0.06 MB/s and was 67 s late.

**Cause.** Probably that the advice follows the average load alone. The wasted rewrites of 6.9 used to pad it.

**Fix.** None has been tried. The first to try is a floor on `Load::Steady`, so that a worker can do one job within the allowed lateness. The fix for 6.9 stays, since it ended a waste of 82%.

**Test.** Only that benchmark.
