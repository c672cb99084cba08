# 9.305: a primary that could not reach the pool kept its databases

**Found by** a tester of the core.

**How it showed.** A firewall kept one host from the workers, which all the others reached. The databases that it led were never purged, and their writes were slowed.

**Cause.** A primary handed over for failing jobs only if its disk was full. No lasting fault of the simulation cut a host from the pool alone. One now does, from format 3: in earlier formats the bug remains, and it fails.

**Fix.** A host whose jobs fail, and none of which is answered, tries a few workers itself and has a few peers try the same. If only a peer gets through, the host says in its heartbeats that it is `stranded`.
It then leads only where no other replica can, as one that keeps dying does, until it reaches a worker again (`host/stranding.h`).

It tries the workers over new connections. At first it reused any that was open, which a firewall may spare, and its own tries then kept that one alive. A tester of the core saw that in the code.

**Tests.** `OneWay.APrimaryThatCannotReachThePoolHandsOverUntilItCan`, the two after it, and `OneWayForNewConnections`.

**Cost.** A field of `Condition`, so format 3. The rewrite that meets the fault is late by the time that all this takes, [about 5 s](bug-10.23-a-late-handover.md). While the pool is gone, a host with failing jobs asks three peers every 30 s.

**Rejected.** Handing over whenever jobs keep failing. With the pool gone, every database would change its primary again and again.
