# Random members came in clumps

**How it showed.** `SRANDMEMBER 2` paired a member with at most 32 of 1,000, and `-5` repeated in a quarter of its draws.

**The cause.** A sample was of neighbours in the order of their hashes, and draws that may repeat came from a small pool.

**The fix.** Each member has a cursor of its own, up to 2,048, or the whole table is read if that is less work. A draw repeats an earlier
one as often as one from all members would.

**The test.** `tests/redis/chance_test.cc`.

**The cost.** A sample of n reads up to 16 n keys, and at most 31,000 more than 2 n. Not measured.
