# 31.220: Logged results of pops used up a full disk's ballast

**Found by** a test of the fix of 21.24 by a model that had not written it. That fix caused it, and no release had it.

Another program filled the disks once. A worker then drained a queue of 50 KB jobs. After about 200 pops the log stalled, and a neighbour's reads failed too.

**Cause.** A pop is taken on a full disk because it is a small delete. Its result was now logged with it.

**Fix.** No result is logged while any replica's disk is short. Such a pop's result is only in memory, as in 0.6.

**Test.** `LoggedResults.TakeNoRoomOnADiskThatIsShort`.
