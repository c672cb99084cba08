# Messages vanished under load

**How it showed.** Beside a busy channel, a quiet one fell 30 s behind and then lost messages. So did a burst to 2,000 subscribers. Nobody
was told.

**The cause.** A host fetched 256 of the database's messages at a time, gave each to all its subscribers before it fetched again, and
stepped over those that had expired. The simulation had no subscribers.

**The fix.** A fetch goes through up to 65,536 messages. Subscribers have backlogs that share the fetched bytes, and take turns, so fetching
goes on and only those far behind are cut off. Each message names the one before (format 3), so a gap shows, and closes the host's
subscribers. At format 2 they are closed if the host has not caught up for 22 s.

**The test.** `Subscribers.AQuietChannelKeepsUpBesideABusyOne` and `OneWhoseHostWasFrozenMissesNothingOrIsClosed`.

**The cost.** Format 3. A long fetch that a write overtakes runs again with the database's writers held off, which slows publishers that
outrun it. Not measured.

**What lost.** Storing each message once for each host would spare the scan, but multiply what a large message writes.
