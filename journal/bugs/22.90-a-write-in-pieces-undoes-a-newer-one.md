# 22.90: a large write that its client gave up undid a newer one

**Found by** a test of the fix for [20.35 and 21.10](21.10-large-forwarded-reply-fails-neighbours.md), by a model that had not written it. No release had it.

**How it showed.** On links of 60 Mbit/s, a client sent a `SET` of 15 MiB through a host that was not the primary, and closed after 1.2 s. Its next `SET` of that key was acknowledged, and then the first landed.

**Cause.** A forwarder asked whether the client was there only before it sent a write. That had been enough, since a write that was long on its way held up the heartbeats, and lapsed. Now they pass between its pieces.

**Fix.** No write is logged before its forwarder has answered a call back. If the client has waited 0.5 s by then, the forwarder looks again, and withdraws the write in its answer if the client has closed.
That also covers a wait for a turn among the tenant's large batches, and small writes on slow links. A close may not show behind unread input, so such a client's write is withdrawn if it was on its way for a lease, 0.8 s.

**Not chosen.** To let a late write lapse at the primary would bring 20.35 back, since each try is as late.

**Cost.** From format 5, a list in the answer to a call back, and two readings of the clock for each forwarded write. A client that has closed only its sending side gets `TRYAGAIN` after that 0.5 s.
So does one that pipelines values which each take over 0.8 s to cross.

**What is left.** A write that arrives within 0.5 s runs though its client has closed, as the manual says, and a smaller one may have passed it.

**Why it was missed.** The tests of narrow links had only patient clients. The simulation and the audit send no value that takes so long to cross.

**Tests.** `NarrowForwarding.AWriteWhoseClientHasClosedUndoesNoNewerOne` and `NorDoesOneWhoseClientsEndIsBehindMuchInput` in `host_test`.

**22.191, open.** A test of this fix pipelined four `SET`s of 7 MiB at 60 Mbit/s, and three got `TRYAGAIN`. The fix stays, since a lost write is worse. `NarrowForwarding.ShouldTakeAPipelineOfLargeWritesFromAClientThatStays` is expected to fail.
