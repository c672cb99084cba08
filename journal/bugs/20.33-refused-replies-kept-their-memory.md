# 20.33: refused replies kept their memory behind a slow reader

**Found by** a test of tenants' shares, by a model that had not written them.

**How it showed.** One connection sent a pipeline of 4 KB and was slow to read. Forty of its `MGET`s were refused as too large. The host grew to 2,011 MiB, where 736 is stated. It now peaks at 155.

**Causes.** A connection was charged for what it had yet to send, and that is not what it held.

1. A buffer kept the capacity of what had been cut off it: a refused reply, or the keys that come back with a `WATCH`. The whole buffer was queued for the socket, and its length was charged.
2. Found while fixing the first: a reply stays in memory until all of it is sent, but the limit was compared with the unsent bytes alone. So a connection whose oldest reply was partly sent never reached
   its share, and could queue 64 MiB of small replies. So could any number of others.

**Fix.** A batch's result is trimmed when its footer is put on, on the primary, and when that is taken off, on the client's host. Every way to take a reply back comes before one of those.
A queued buffer is charged its capacity, and a small one is first cut to size. What is held but needs no sending now counts against the connection's limit.

**Also considered.** Trimming at each rewind would copy a transaction's earlier replies once for each refused command.

**Why it was missed.** The tests and the simulation read the account, which was what lied. The floods' clients read their replies.

**Tests.** `TakenBack.*`, which asks the allocator, and `UnreadReplies.*`.

**Cost.** Two comparisons for each batch. Behind a slow reader, one more copy of replies under 128 KiB.
