# 12.22: a push wiped out an expired one that a blocked client had yet to see

**How it showed.** Two clients waited in `BLPOP`. One element was pushed with a life of 1 ms, and a second with none, before their host had asked again. One client got the second, and the other a null, in 40 tries of 40. Redis serves both.

**Cause.** [11.102](11.100-pushes-that-were-still-missed.md) shows a blocked client the last put to its key. A push gives way to nobody, since it takes nothing away. But one that finds the key expired starts a new collection in its place.

**Fix.** A push, `ZADD` or `XADD` that finds the key absent, while some client has yet to see a put there, gives way as a `DEL` does. So does a blocked `BLMOVE`, at its destination.

**Tests.** `ExpiredPush.ButWaitsUntilTheExpiredOneHasBeenSeen` and `SoDoesABlockedMoveToIt`. Such a null passes the simulation's check of linearizability.

**Cost.** One more lookup for a push, while a woken client is on its way.
