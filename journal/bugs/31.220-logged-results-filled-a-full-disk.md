# 31.220: Logged results of pops used up a full disk's ballast

**Found by** a test of the fix of 21.24 by a model that had not written it. That fix caused it, and no release had it.

Another program filled the disks once. A worker then drained a queue of 50 KB jobs. After about 200 pops the log stalled, and a neighbour's reads failed too.

**Cause.** A pop is taken on a full disk because it is a small delete. Its result was now logged with it.

**Fix.** No result is logged while any replica's disk is short. Such a pop's result is only in memory, as in 0.6.

**Test.** `LoggedResults.TakeNoRoomOnADiskThatIsShort`.

## 31.221: they were in no budget either

The same test called a script that counts a hit and returns a page of 390 KB. The primary's host took 1.8 GiB, where 0.6 took 26 MiB, since flushes and the throttle go by the writes alone.
A result is now logged only while the log has at most three times the unflushed writes, and 1 MiB. A queue that is pushed and popped stays within that. One that is only drained, of large jobs in files, soon does not, and is then as in 0.6.
Counting results in the memtable would keep them all, but would have such a script flush after every few calls.

**Test.** `LoggedResults.DoNotPileUpBesideSmallWrites`.
