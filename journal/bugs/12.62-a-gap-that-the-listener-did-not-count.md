# 12.62: a subscriber missed messages and stayed connected

**How it showed.** The only clock leapt ten minutes ahead and back. For the next 15 s `PUBLISH` counted no subscriber, though one was connected, and it was never told.
A subscriber whose host was paused for 35 s with its clocks standing still missed a message too, with every clock right.

**Cause.** Subscriptions and messages expire by the database's time. Their host judged by its own time since boot whether they might have.

| option | verdict |
| --- | --- |
| have a renewal report a subscription that was missing | It misses an expired message, and another client's `SUBSCRIBE` hides the lapse |
| use the links' notice of a standstill | It sees no leap, and a host may have no link to a lone replica's |
| **send the log's time with each fetch** | Chosen. It never falls, so it shows even a leap that has been undone. What it gains on the host's count is added to both ages |

**Tests.** `Subscribers.SoDoesOneWhoseHostsClocksStoodStill` and `OneIsClosedIfALeapOfTheOnlyClockHasEndedItsSubscription`. The simulation's pauses are shorter than a message's life.

**What is left.** The field is of format 4, so the gap remains until the upgrade is finished. A host also has nothing to compare with between its first subscription to a database and its first fetch, a round trip later.
