# 21.80: idle workers got errors in a planned failover, though nothing had expired

**Found by** a test of the fix of [11.102](11.100-pushes-that-were-still-missed.md), by a model that had not written it. No release had this bug.

**How it showed.** One of four clients took a job from a list with a minute to live. Three seconds later the primary handed over, and the others got `TRYAGAIN`.

**The cause.** Any trace from after a wait's start was taken for a push that might have expired.

**The fix.** A trace's key tells the length of the life, to a factor of two. From format 5 a try also tells when the last one looked.
Only a push since then counts, and only if a life of that length could be over. So a needless error still takes a life about as short as the interruption.

A trace for each second of expiry would be more exact, but a rate limiter would keep 120 for each of its keys.

**Why the simulation and the audit missed it.** They accept `TRYAGAIN` during any fault.

**The test** is `ExpiredPush.ButNotIfItHasLookedSinceOrTheLifeIsNotOver`.

**The cost.** Up to six lookups for each key, in the first try after a client has lost its place.
