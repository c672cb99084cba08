# 27.40: a loop waited until a background thread had run

**Found by** the [tracer](../tracing-the-tail.md), which saw loops asleep in the middle of a turn, and woken by the threads of their own pools.

**How it showed.** As a longer tail wherever flushes and rewrites ran, on tmpfs too.

**The cause.** A loop gave a pool its work with `notify_one`. glibc 2.36's condition variable keeps its waiters in two groups, and before it turns to the second,
the notifier waits until each thread that it woke in the first has run. A background thread doesn't interrupt whatever has its core, so the loop could wait for a time slice.
Each commit also woke a sleeping thread, although another was polling for it.

**The fix.** Each thread of a pool has a semaphore of its own, which never holds up whoever posts it. The thread that went idle last is called first. If that one is polling, the call costs no system call.

**The test.** `ThreadPool.SubmittingDoesNotWaitForAThreadThatCannotRun`. The simulation has no threads, so it could not see this.

**The cost.** None was seen. [The tracer's page](../tracing-the-tail.md#each-change-by-itself) has the gain.
