# 9.30: a slow host that had been replaced was taken back while it was still slow

**How it showed.** In a sweep of the simulation: seed 2066 of ba63e99. A host with a slow network was replaced, and 5 s later called itself fast. Balancing gave it three replicas
and a primary, whose writes failed and whose rewrite came late.

**Cause.** A host compares itself with the peers that it shares databases with, and times its disk by its commits. With no replicas it had neither, and no drag counted as recovery.
So every lasting slowness ended in a cycle of replacement and return.

**Fix.** A slow host keeps the peers that it was asking. While a slow disk has no replicas, the host times a synced write of one page there, about three times a second.

**Tests.** `ReplacedSlowHostTest`. `OneThatStaysSlowIsReplaced` had stopped at the replacement, and the siege sees only a minute.

**Cost.** None while no host is slow.
