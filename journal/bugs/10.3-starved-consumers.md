# 10.3: a stream's consumer on the primary took every job

**Found by** a tester of clients.

**How it showed.** Three idle consumers of a group waited in `XREADGROUP`, one at each host. The one at the primary got all 90 jobs. Redis gives each 30.

**The cause.** The primary does not know a reader's group, so an entry wakes every reader of the stream. They raced, and the one with no hop to make always won.

**The fix.** A woken consumer that finds an entry first stands by for the readers that have waited longer, until they have looked or 10 ms have passed. That is also how long the second client in line at a list waits.

**What lost.** Waking one consumer of each group would need the group in every vigil, and a line for each.

**The tests.** `Precedence.AGroupsConsumersAreServedInOrderWhateverTheirHosts` and `OneWhoseHostIsFrozenDoesNotKeepAJobFromTheNext`.

**The cost.** A delivery to an idle group may take a round trip to another host longer, and 10 ms at most. A consumer whose host takes longer than that still loses its turn.
