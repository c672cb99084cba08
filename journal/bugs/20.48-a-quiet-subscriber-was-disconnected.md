# 20.48: stalled subscribers got a quiet channel's subscriber disconnected

**Found by** a test of tenants' shares, by a model that had not written them.

**How it showed.** Eight subscribers of a busy channel stopped reading. Another, with nothing unread, was disconnected at its next message.

**Cause.** `Deliver` closed whichever connection found the tenant's share full. Those that had filled it kept their backlogs for 10 s more.

**Fix.** A message that does not fit cuts off the subscribers that are further behind than its own would be, the furthest first, and their memory is freed at once. Only if that is not enough is its own closed.
Subscribers with over 8 KiB unread are kept in order. A search of all connections for each message would have let one large `PUBLISH` to thousands hold the loop.

**Why it was missed.** The tests had one laggard, which reaches its own limit before it fills the share.

**Test.** `Laggards.MakeRoomForASubscriberThatKeepsUp`.

**Cost.** One update of an ordered map for each message to a subscriber that is over 8 KiB behind.
