# 16.175: reads that a round left behind

Rounds were [left out](../merging-the-growth-work.md#what-was-dropped), and this bug with them. Its test is kept.

**What was seen.** `test_floods_of_every_command` failed once, on a quiet machine, after many passes on busy ones. 900 forwarded `GET`s of one 15 MiB value took the primary to 790 MiB, past its bound of 736.

**The cause.** A round runs each member at once, and cancels one that would wait. A member that missed the cache had by then handed its read to a thread. Cancelling gave its loan back, while the read went on and filled its buffer.
So the next member could borrow the same memory, and begin another read. The value had to be out of the cache, which depended on the floods before it.

**Wrong guesses.** That the read was not charged at all, and that the allocator kept blocks that other threads had freed. A count of live blocks settled it: 102 buffers of 15 MiB, all taken by the threads that read.

**The fix.** A part of a transaction now stops before a lookup goes to the disk, and its scans are lent at most 64 KiB at a time. A forwarded cold `GET` is therefore also read once, where it was read twice.

| 2,000 connections, value not cached | the primary's peak | the neighbour's longest wait |
| --- | --- | --- |
| before | 2,023 MiB | 2.3 s |
| after | 347 MiB | 0.2 s |

**Not chosen.** A loan could live as long as the read's buffer. That covers every cancellation, but the abandoned reads would still be made, and would starve the round that had no use for them.

**Why the simulation missed it.** It checks the accounts, and those were right: the memory was on none. `test_forwarded_floods_on_large_values_that_are_not_cached` measures the real process.
