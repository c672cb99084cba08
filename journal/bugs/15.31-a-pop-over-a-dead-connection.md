# 15.31: after a long pause, a blocked client was told that its outcome was unknown

**Found by** `ExpiredPush.OrIfItsHostWasAwayForAllOfALongerLife`, once other changes had shifted the simulation's order of events. No answer was wrong.

**The cause.** The host woke, read a reply that was minutes old, and sent the pop before it had read that the connection was closed.

**The fix.** After so old a reply it waits for a change once more. That is a read, which can be sent again over a new connection.
