# 11.5: a transaction of over 25 ms kept the time from before its wait

**Found by** a tester of clients. It is [9.101](9.101-late-writes-expired-early.md) by another way in.

**How it showed.** A script read `TIME`, worked for 60 ms and set a lock until 600 ms later. It then waited for a second behind another transaction, and the lock was over before anyone saw it.
Entries that a large `XREADGROUP` delivered could be claimed early likewise.

**Cause.** Only a transaction of under 25 ms was run again after a wait. A slower one had its times to live put off, but not the times that it had read or stored.

**Fix.** It is run again whenever it waited for longer than it worked, if that work took under a second.

A tester of the fix found that those second runs held the turn, so that the next ones waited and were run again too, for as long as the load lasted. Beside eight looping scripts of 50 ms, a `SET` took 0.5 s in place of 25 ms.
The second run now gives the turn back. Only a third holds it.

**What was left.** A transaction's time is that of its start, as a script's is in Redis. So one that is not run again is behind by its own work, and by a wait that is no longer, or by any wait if it worked for over a second.
Running those again would cure less than it adds, or pass the 4 s that a request may last.

**The second fix** does not weigh work against waiting. A write that uses its time takes effect at that time, or is run again: see [One moment](../one-moment.md).

**Tests.** `LateWrites.NoReaderMissesALockThatASlowScriptDates`, `ASlowWritesTimeIsNotBeforeThatOfTheWriteThatItReplaces`, `OneThatWorkedForLongerThanItWaitedShouldToo`, `LateWrites.SoDoesOneThatTookAWhileAndWaitedForLonger`, and `ButManyOfThoseDoNotKeepEachOtherWaitingForGood`.

**Cost.** A second run of those transactions. Not measured.
