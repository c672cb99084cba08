# 30.32 and 30.25: a split forgot who was waiting

**Found by** tests of clients, and an audit of the promises, by models that had not written the product.

**How it showed.** With no fault, a `DEL` or an `LPOP` that a split had held up took the element that a blocked client was owed (30.32). Just after a split, any worker got the next job, and those on a list with a short TTL got `TRYAGAIN` (30.25).

**The cause.** The lines of blocked clients are in memory, and a child got only files. It took its first epoch to mean that nobody could be waiting.

**The fix.** As the cession commits, the parent notes the lines of the slots that leave, and gives them to the child with its image. With them goes what shows that a client has missed nothing, and any expiring collection that one has yet to see. A child that gets none supposes that anyone may be waiting, as a restarted heir does. The parent also recalls the clients whose vigils are still on their way, which would otherwise sleep there while their places in the child lapsed. [The design](../what-a-partition-hands-on.md) has the options.

**The cost.** Each blocking try hashes its first key for its slot, and followers are told two or three more bytes. Commands on a pushed key wait for its blocked clients to find the child.

**What is left.** The lines go from format 7. Before that, or if the parent fails over between its cession and the child's start, the child serves blocked clients first but in the order that they come, as in 22.1.

**The tests.** `BlockedThroughSplitsTest.*`, and `Waiters` in the simulation, which had no blocked client on a database that it split.
