# 17.120 again: nothing owned the sum of a host's memory

**Found by** the benchmark `harbor`, which went on losing hosts with 1 GiB after [the first fix](17.120-huge-pages-that-were-mostly-empty.md), and was then given half the cache.

**Cause.** The defaults added up to 1.3 GiB, and a follower could only ask for a flush.

**Fix, and its cost.** [One plan](../memory-plan.md) divides the limit, and followers push back. `harbor` has the default settings again.

**Tests.** `MemoryPlan.*`, `SmallFollower.*`, and `test_a_host_refuses_settings_that_its_memory_cannot_hold`.
