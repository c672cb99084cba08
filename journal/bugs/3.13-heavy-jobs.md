# 3.13: one tenant's rewrites took a host past its memory

**How it showed.** With 45 slices of 16 MiB values due together, a host that may take 736 MiB took 1,033.

**Cause.** Only the number of jobs was bounded, and each holds a few sections of its files on the host.

**Fix.** A job whose inputs have a section of over 1 MiB claims memory from `engine::HeavyJobs` before it is offered. Merges and rewrites have a budget each. Jobs go by deadline,
and one that waits hastens those of longer intervals.

**Test.** `HeavyJobs.TakeTurnsAndAllFinish`. The simulation has only small values, and does not count memory.

**Cost.** On the largest values a host runs two merges and two rewrites at once, where it ran 32 of each. With rate-capped workers that is slower. Not measured.

**Rejected.** Waiting for memory at each read: a worker sends its output unasked.
