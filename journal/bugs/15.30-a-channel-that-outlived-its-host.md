# 15.30: a forwarded batch ran in a host that had been destroyed

**Found by** the simulation, which crashed in `Router::TurnAway` just after a host lost power. That was in [work that has not been released](../refused-work.md). At 41716b6 it failed seed 27010192, where files outlived a simulated power loss. A real host could meet it only as it exits.

**The cause,** from reading, and from that trial's faults. A call over a detour holds the peer's channel. If the caller is itself an answer on that channel, as a fetch for `Stock` is, the channel owns itself, and outlives its server with all its other answers.

**The fix.** A server cancels its channels' answers as it is destroyed.

**The test.** `RpcTest.AnAnswerThatHoldsItsOwnChannelStillEndsWithTheServer`.
