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

## The two gaps that this left

The field is of format 4, so the bug remained until an upgrade was finished. A host also had nothing to compare with between its first subscription to a database and its first fetch.

| for | option | verdict |
| --- | --- | --- |
| the first fetch | confirm `SUBSCRIBE` only after it | The leap may come between the registration and that fetch |
| | **ask the time before the first registration** | Chosen. It costs one read for each database on a host |
| format 3 | `TIME` | It fails while clocks disagree, and hides a leap that has been undone |
| | the number that a registration returns | It is the time only if nothing was published in the last minute |
| | register a private channel, and count its subscribers | `PUBSUB CHANNELS` would show it |
| | **after each fetch, begin an `XREAD BLOCK` on an absent key** | Chosen. A primary of 0.3 dates the wait by its log's time. It costs one more read for each fetch, until the upgrade is finished |

`NewSubscribers` has both faults at both formats. A subscriber whose own host still runs 0.3 has that release's bug.
