# 12.3: a slow script moved the expiry of a key that it only counted in

**How it showed.** A script did `INCR` on a key, gave a second key the first one's `PTTL`, and worked for 0.3 s. Each run put the first key's expiry off by those 0.3 s, so a rate limit's window never ended.

**Cause.** The fix for [9.101](9.101-late-writes-expired-early.md) puts off the lives that a slow transaction began, and knew them by their value. The copy had the same value as the original.

**Fix.** `PTTL` tells the time, so that script is [dated](../one-moment.md), and none of its expiries move. A transaction is also dated if one of its lives ends together with an expiry that it has read from a stored key,
or if `EXPIRE GT` or `LT` has compared the two. So whenever lives are put off, no other expiry among the writes has one of their values. `TimeUse::PutOffLives` asserts that.

**What lost.** A mark on each entry would have to follow an expiry through `RENAME`, `COPY`, `KEEPTTL` and every collection's head, and a command that dropped it would expire a key early.
It would also have moved the copy, which in Redis ends with the original.

**Tests.** `LateWrites.AScriptThatCopiesATimeToLiveMovesNeitherExpiry`, `NorDoesALifeThatHappensToEndWithAnOlderOne` and `AnExpiryThatMayOnlyBeBroughtForwardIsNotPutOff`.

**Cost.** A write remembers the expiries that it reads, at 8 bytes each.
