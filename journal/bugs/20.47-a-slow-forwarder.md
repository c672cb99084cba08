# 20.47: a slow host that forwarded writes slowed every client

**Found by** a reading of the code against the promises.

**How it showed.** A host's round trips grew to 0.2 s, and it stepped aside. While clients wrote through it, a `SET` at the sound primary took 204 ms, not 2.

**Cause.** A write that its forwarder has given up must not be logged after a later request, even if the primary's clocks stood still. So while a forwarded write was unlogged,
every request of its database waited for a round trip to that forwarder.

**Fix.** From format 5, a forwarder that has answered the call about a write does not give it up for 0.9 s. If an answer takes over 5 ms, the primary sends a heartbeat to the nearest other machine.
Other requests go ahead if that clock and its own both show that less than 0.8 s have passed since the call. At most one wall clock is wrong, so this holds after a standstill too.
The write itself still waits for its answer. If either clock is far off, or no other machine can be heard, all wait as before.

| rejected | why |
| --- | --- |
| to hold only requests that share a key with the write | The clients of a queue or a counter all share one. |
| to refuse a write that has been passed | The slow host's clients would never get one through. |
| a forwarder that never gives up without proof | It would have to hang up on its client, which then resends. |

**Cost.** A timer for each call back. Beside a slow forwarder, a request waits for one more near round trip. `outcome unknown` comes no sooner than 0.9 s after the call back.

**Why it was missed.** The tests of slow hosts timed only a client of a sound one, with nobody writing through the slow one.

**Tests.** `SlowForwarder` in `host_test`.
