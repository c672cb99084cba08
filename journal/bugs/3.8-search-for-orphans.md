# 3.8: the search for orphans held the loop

**How it showed.** After 36 large sorted sets were emptied, the loop computed for 2 s without a break. The host was taken for dead, and the next primary did the same.

**Cause.** The engine's own scans had a meter that never rests, and blocks in the page cache are read without waiting.

**Fix.** They share a `ChoreMeter`, which yields about every half millisecond: the search, taking in the top, pruning tombstones and salvage. A scan now asks its meter before every block,
so members that range deletes hide count too, for tenants' scans as well.

**Test.** `tests/engine/long_scans_test.cc`. Computing takes no time in the simulation, so the test counts the bytes that are read between two turns of the loop.

**Cost.** Not measured. A new primary still searches again.
