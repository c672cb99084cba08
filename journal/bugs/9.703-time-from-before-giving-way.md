# 9.703: a command that gave way kept the time from before its wait

Found by a tester of the fixes for [9.101](9.101-late-writes-expired-early.md) and [9.102](9.102-blocked-readers.md). The second had made such waits common.

**How it showed.** After a blocked consumer had hung up, a job counted as idle for 0.5 s the moment that it was delivered, and was claimed early. A lock whose transaction also asked for its `PEXPIRETIME` had two holders.

**The cause.** Giving way happens inside a transaction, so one that had only waited counted as slow, and was not run again.

**The fix.** That wait no longer counts towards being slow.

**The test.** `LateWrites.OneThatOnlyGaveWayTellsATimeFromAfterItsWait`.

**The cost.** One more run of a quick transaction that has waited over 25 ms.
