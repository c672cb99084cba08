# 22.170: every change of primary held writes to collections for 0.5 s

**Found by** a test of the fix for [22.1](22.1-a-move-passed-blocked-clients.md), by a model that had not written it. No release had it.

**How it showed.** With nobody blocked, each `db move` paused a loop of `HINCRBY` or `RPUSH` for half a second.

**The cause.** A new primary did not know who was blocked, so it kept a turn at every collection.

**The fix.** Every replica has a copy of the lines (`engine/lines_copy.h`): the blocked clients, and the ready keys with their turns. Changes travel in `Append`, and a client's departure never goes ahead of the entry that served it.
A primary stops changing the copy before it turns requests away. Whoever serves next takes it up, also the same primary after a handover that failed. The places then lapse like any others.
So one rule gives both the order (the rest of 22.1) and the speed: the lines are the database's, and not its primary's.

Clients of the old primary's own host are dropped unless it resigned, or every kill would hold its queues for 0.5 s. A client whose place was taken up still checks for pushes that expired unseen.

With real hosts, the longest pause in each of twelve moves was 0.01 to 0.03 s.

**The cost.** A message to each backup when a client blocks or leaves, unless an entry takes it along, and 8 bytes on each replica for each key that a client waits for.

**What is left.** A replica that has just restarted has no copy, and none has one before format 5. It keeps the turn at every collection, as before, and serves clients as they come back.
After a handover that lasts only 0.15 s, so that a rolling upgrade pauses writes no longer than a move may.

| option that lost, none of them built | why |
| --- | --- |
| Ask every host for its blocked clients | The one that has just frozen would take all of the 0.5 s |
| Send only the clients, and find the ready keys by replay | It misses flushed pushes, and a pop that leaves elements changes the keys' order |
| Log the lines | A blocked read would cost a commit |

**The tests.** `ReturningWaiters` has a story for each case. `BlockedModel.SoItDoesThroughAChangeOfPrimary` plays 400 random rounds against the model, with a move, a new family, a kill, a pause or a cut in each.
It found that a group's consumers waited only their usual 40 ms for one that had yet to find the new primary. The simulation judges no pause so short.
