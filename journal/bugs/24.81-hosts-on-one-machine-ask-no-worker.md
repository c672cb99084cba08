# 24.81: several hosts on one machine ask no worker for the time (open)

**Found by** a reading of the arbiter for [23.84](23.84-the-only-host-asked-no-worker.md). It has not been run, and has no test.

**How it would show.** Keys end early if that machine's clock is fast or has stood still, though a worker on another machine could show that.

**Cause.** On one machine each host counts as a clock of its own, so they bear each other out (`HearsOneMachine`).

**No fix was tried,** and one is possible. Counting them as one clock is not enough: only a host on another machine ends the doubt after a step, so a right step forward would refuse commands for good.
