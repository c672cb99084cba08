# 8.81: a member that was removed during a salvage came back

**How it showed.** A salvage gave up a part of a sorted set's index. Before its last step, `ZADD` gave one of those members a new score, and `ZREM` removed it.
After that step it was there again, with its first score.

**Cause.** Mending puts back whatever one of a member's two entries still shows. Tenants are served meanwhile, and a removal finds only the entries that it can reach.

**Fix.** Before a file of the hidden family is given up, `AnnounceLoss` stores the key `u` there, and `MendAll` deletes it. In between, large sorted sets refuse to remove a member
or to call one absent, and large streams to trim, or to call an entry absent when told to delete or acknowledge it. Being stored, it outlasts a failover and goes with a copy. Adding members goes on.

**Test.** `SalvagedCollections.NothingThatIsRemovedBeforeTheMendingComesBack`.

**Cost.** One more lookup for each of those commands. Not measured. They fail on every large sorted set and stream of the database until the salvage has finished, since nobody knows sooner which were hit.
The key is stored from format 3.

**Rejected.** Dropping each member that the index has lost needs no mark, but gives up members that can be read.

[8.91](8.91-a-salvage-at-format-2.md) and [8.92](8.92-a-deleted-consumer-came-back.md) were two more ways.
