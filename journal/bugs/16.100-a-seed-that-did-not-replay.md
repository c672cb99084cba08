# 16.100: a seed that did not replay

**Seen.** `Trial.ASeedReplaysExactly` failed in CI, on [work that has not been released](../refused-work.md). Version 0.4 has the same cause. Two runs of seed 2 differed by 3 events in 613,278.

**Cause.** A host gives shorter turns once two tenants are active, and knew the last tenant by its line's address. A new line could get the address of one that had gone, and
was then taken for it. Whether it did was up to the allocator. On a real host, that made one turn longer than it should be.

**Fix.** A line that has never had a turn is a new one, whatever its address.

**Wrong guesses.** None of these made seed 2 differ when it was run by itself, about 2,300 times in all.

| guess | what was tried |
| --- | --- |
| the real timer that interrupts scripts | a tick at every look, and at random ones |
| the order of hash tables; memory that was never written | an allocator that frees at random; Valgrind |
| keys and passwords from OpenSSL | Comparing every message showed that they did differ. But they were not the cause |

**What found it.** The test itself failed 12 times in 40, since the heap had to be as seeds 0 and 1 had left it. That should have been tried first. Then a throwaway patch
recorded each event's time and each charge in one run, and printed the stack where the next run first differed. The charges agreed, and only the length of the turn did not.

**Test.** `TakingTurns.ATenantInThePlaceOfOneThatHasGoneIsAnother`.
