# 30.22: WAIT counted the first partition's followers

**Found by** a test of clients on real processes, by a model that had not written the code.

`WAIT` and `WAITAOF` asked only the first partition's primary. They said 2 for a write to another partition, which had one follower in sync.

**Fix.** A connection's host notes the partitions that it has written to, asks their primaries, and gives the fewest followers of any. To ask every partition would have made `WAIT` fail whenever any is down.

**Test.** `RoutingTest.WaitCountsTheFollowersOfThePartitionsThatWereWritten`.

**Cost.** Two questions for each of those partitions, side by side. A new `AUTH` forgets them.
