# 25.1: late writes made each other late

**Found by** a test of crowds over slow links, by a model that had not written the code. Version 0.5 has it, and 0.4 does not.

**How it showed.** Hosts were 3 ms apart, and 1,000 clients were forwarded. With no fault, a queue's acknowledged jobs reached nobody. After one slow script, 3,900 writes a second fell to about 100, and stayed there.

**Cause.** The fix of [23.1](23.1-a-late-write-passed-by-a-newer-one.md) called a late write's forwarder back just before logging, even while that write held the writers' turn. Each then kept the turn for a round trip, so the line stayed over 0.5 s long.
Pops that were logged just before their 4 s ended got `outcome unknown`, and their jobs were gone. On a queue, [25.30](../busy-queues.md) made the first writes late.

**The fix** is [one rule for late writes](../late-writes.md), under which nothing waits for a second call.

**Why it was missed.** Loopback hides a round trip, and the simulation has only a few clients to a key.

**The tests** are `Crowds`, in `host_test`: 2,000 forwarded clients on one counter or one list, through six kinds of stall. Nine of the twelve fail without the fix.
