# 24.1: A closed client's write, after a wait that was not counted

**Found by** a test of promises under faults by a model that had not written the code.

A write's age counts from `Router::Run`, so after an earlier wait nobody looks for its client, and it undoes a newer write.

**24.1, fixed.** A `GETSET` of 100 KB beside a paused backup was refused for room after 1 s, and run again. Version 0.4 passed that case. `RunWithRoom` now reports the wait. `test_closed_clients.py` fails without that.

**Fixed later, and in 0.4 too.** 24.2: a `SET` of 5 KB waits in `AwaitIntake` behind 30 of 1 MiB, with the backups paused. 24.3: it is pipelined behind a `CLIENT LIST` that waits for a paused host. 24.4: it ends a pipeline of 20 transactions, while a backup stalls for 0.3 s at a time.

**The fix** counts the age from when the input was read, so no wait need report itself: see [late writes](../late-writes.md).
The tests are `DepartedClients.NorDoesOneThatWaitedBehindBulkWrites`, `NorDoesOneBehindASlowCommandThatNeedsNoPrimary` and `NorDoesOneAtTheEndOfASlowPipeline`.
