# 11.16: a time to live that began just after a pause ended 0.7 s late

**Found by** the simulation: seed 1195243 at commit `bedcd3c`.

**How it showed.** A key was given a time to live just as its primary woke from a pause, and it ended 0.7 s late. The trial called that a false `purged_through`, but the claim was true: the key had yet to expire.
The trial had dated the expiry by its own clock, to within the promised 0.2 s.

**Cause.** A primary knows a peer's clock as a span, which is as wide as the round trip that brought it. A reply that waited out the pause gives a span as wide as the pause.
A life starts at the late end of the span, so that it never ends early. So it ends late by as much, though no clock is wrong.

In a replay, the primary of a database with two replicas wakes at 33.675 s. It runs `PEXPIRE` of 700 ms with a time of 33.309 and a lag of 1.045 s, so the key ends at 35.054 in place of 34.375.
`Link::OnPong` asks again at once after a late reply, but the requests that waited out the pause run before that answer comes.

**Not fixed** by [giving a transaction one moment](../one-moment.md): this one had one moment, and the doubt was about what time that was. A fix would have a primary that doubts the time by over 0.2 s wait for the next round trip before it starts a life.

**Fixed** that way, with bug 12.5, whose refusals the same doubt would have brought on. A request waits up to 0.5 s for the doubt to end. The test is `ALife.IsNotDrawnOutByBeginningJustAfterAPause`.
