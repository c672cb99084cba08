# 11.15: a forwarded write took half as much memory again

**Found by** the full test run, in which `test_ten_thousand_connections` failed now and then. The fix for [10.24](10.24-writes-through-a-stalling-host.md) had caused it.

**How it showed.** With 10,000 writes in flight, a host that forwarded them grew by 15 to 20 KB for each connection, where it had grown by 10 to 14. The limit is 16 KiB. The test fails only if its host is not the primary.

**Cause.** A reply has room for a whole record, and a coroutine's frame has one for each way out. The new race between the reply and a new primary added several more such frames.

**Fix.** The race is over a `bool`, and the sender passes its redirect through an argument. Six runs gave 9 to 13 KB. The first change alone left up to 18.

**Test.** That one, unchanged.

**Cost.** None.
