# 9.305: a primary that could not reach the pool kept its databases

**Found by** a tester of the core.

**How it showed.** A firewall kept one host from the workers, which all the others reached. The databases that it led were never purged, and their writes were slowed.

**Cause.** A primary handed over for failing jobs only if its disk was full. No lasting fault of the simulation cut a host from the pool alone. One now does, from format 2.

**Fix.** A host whose jobs fail, and none of which is answered, tries a few workers itself and has a few peers try the same. If only a peer gets through, the host says in its heartbeats that it is `stranded`.
It then leads only where no other replica can, as one that keeps dying does, until it reaches a worker again (`host/health/stranding.h`).

It tries the workers over new connections. At first it reused any that was open, which a firewall may spare, and its own tries then kept that one alive. A tester of the core saw that in the code.

**Tests.** `OneWay.APrimaryThatCannotReachThePoolHandsOverUntilItCan`, the two after it, `OneWayForNewConnections` and `OneWayInFormat2`.

**Cost.** A field of `Condition`. Format 2 lacks it, so heartbeats also call such a host `unproven`, which version 0.2 treats in the same way. The rewrite that meets the fault is late by the time that all this takes, [about 5 s](10.23-a-late-handover.md). While the pool is gone, a host with failing jobs asks three peers every 30 s.

**Rejected.** Handing over whenever jobs keep failing. With the pool gone, every database would change its primary again and again.

## Format 1

There the bug remains, and `OneWayInFormat1` is expected to fail. A primary could hand over, but its heir would hand straight back unless it were told not to, and version 0.1 can be told only two things.
That a host is leaving takes it out of every in-sync set, and that its disk is full makes its databases refuse writes. Either is worse than a late purge. Nor does 0.1 answer whether it can reach the workers, so a dead pool would look the same.
