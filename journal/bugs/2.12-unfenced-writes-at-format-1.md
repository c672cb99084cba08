# 2.12: at format 1, a write whose outcome was unknown could undo the next

**How it showed.** Before `upgrade --finish` from 0.1, the network held a forwarded write until its tenant had been told `outcome unknown` and had written again. Then it applied.

**Cause.** The times that fence a forwarded write are fields of format 2, and were dropped.

**Fix.** For a write that comes with no time, the primary calls the forwarder back over the same channel, and logs it only within a lease of the last call that was answered.
A forwarder that gives up closes the channel, and waits that out. A primary that still runs 0.1 can't fence, and nothing can change that.

**Tests.** `Fencing.*` in `tests/host` now run at format 1 too.

**Cost.** One more round trip for each forwarded write, until the upgrade from format 1 is finished.

**Wrong guess.** Sending the later fields to peers that can read them needs a handshake on each link, and an exception to the rule that a format has no later fields.
