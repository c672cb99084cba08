# Blocked clients were not served as in Redis

**How it showed.** A waiter missed an `RPUSH` that a `DEL` or an `LPOP` followed, and a `SET` on one of its keys ended it with `WRONGTYPE`.

**The cause.** A waiter is only woken, and its host then sends the command again as if it were new.

**The fix.** A woken taker has precedence at the key. A command that could take from it ends its batch, and waits until the taker has had
its try, or 0.5 s. A further try is marked (format 3), and takes another type for an absent key.

**The test.** `RightAnswers.BlockedClientsGetAPushBeforeAnyLaterCommand` and `ABlockedClientWaitsOnPastAnotherType`.

**The cost.** Such a command waits for a commit and a round trip, or all of 0.5 s if the taker has just gone. Not measured.

**What lost.** Running the waiter's pop on the primary, as Redis does, would make a long wait a write whose outcome any failover leaves
unknown. Readers of streams were at first given no precedence, since they take nothing. That was [a mistake](9.102-blocked-readers.md).
