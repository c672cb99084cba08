# 22.1: a move or a failover let later commands pass blocked clients

**Found by** a test of blocked clients through moves and kills, by a model that had not written the code.

**How it showed.** A client was in `BLPOP q`. As the primary changed, another sent `RPUSH q job` and then `DEL q` or `LPOP q`. The first client got a null.

**The cause.** `Lines` lives in the primary's memory. The next primary served held requests at once, while each waiter's host needed a redirect, a vigil and a try to join again.

**The fix.** An engine that starts after the first epoch joins one made-up taker, `Lines::kAbsentees`. It stands last in line wherever a collection is put, never looks, and lapses after 0.5 s like any silent client.
So the rule of [20.5](20.5-blocked-clients-by-one-rule.md) holds later commands back. The try of a client that comes back has no place yet, and waits for nobody. Nothing new is stored or sent.

That alone still lost one waiter in some moves of real hosts: its push was logged by the old primary, and the `DEL` by the new. So the last 0.5 s of replayed writes make keys ready too.

**The cost.** In a new primary's first 0.5 s, a command on a collection that has been written in that time, or by those replayed writes, waits for the rest of it, or 0.2 s if it only reads. So does a flush or a scan of its family. That holds even if nobody was blocked. Commands on strings do not wait.
That passes the 0.2 s that a move may pause writes for, which was [22.170](22.170-every-move-held-collections.md). Since its fix, all this applies only to a primary that was not told who is blocked.

**What is left** for such a primary. Clients that come back to a key that has been pushed to are served in the order that they come back, and not that in which they began to wait.
A push that the old primary flushed before its waiter was served is not replayed, and so keeps no turn.

| option that lost, none of them built | why |
| --- | --- |
| Pass the lines on in a handover | It needs a new format, and does nothing after a crash |
| `TRYAGAIN` for a client whose key was written while it had no place | Every idle worker of a busy queue would get an error at every move |
| Log that a database has waiters, and hold only then | It would spare the others the cost, but `XREAD BLOCK` is a read and logs nothing |

**The tests** are `ReturningWaiters.NoCommandPassesThemAtANewPrimary` and `APushThatIsReplayedKeepsTheirTurn`. The simulation and the audit missed the bug because the null is linearizable.
