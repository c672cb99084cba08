# 8.52: a job that takes longer than the allowed lateness is late (open)

**How it showed.** The promise on lateness had been given an exception for it. Only a single value that can't be cut is a true limit, so the exception is gone.

**Cause.** A slice that is at its phase asks at its deadline. Hosts cut slices and ask early only under `--worker-rate`, which tells them how long a job will take.

**Tried.** [A head start by measured speeds](pool-load.md#long-jobs-a-head-start-alone) raised the load by 4 to 35% and did not lower the lateness. Cutting by measured speeds fails in the same way: they are unknown after a
restart, and tiny jobs make a fast worker look slow, so slices would be cut and joined by turns.

**Reach.** A worker that does 100 MB/s takes 21 s for the largest slice of the default size, so it takes an interval of under six minutes.

**Test.** `tests/e2e/test_schedule_limits.py`, as an expected failure.
