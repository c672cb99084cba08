# 13.3: a SIGTERM paused writes for 2 s

**Found by** the test that found [13.2](13.2-a-failover-waits-for-replays.md), with the same databases.

**How it showed.** Writes paused for about 2.2 s, where 0.2 s is promised.

**Cause.** A handover waited 1 s for its flush. With 100 flushes at once, none had ended by then, so the heirs replayed everything. A database with under 4 MiB was not flushed at all, however many there were.

**Fix.** `HandoverFlush` flushes four databases at a time, and each is handed over as soon as its own flush has ended. It flushes from 1 MiB, and once more if as much was written meanwhile.
It waits up to 10 s, and a stopping host counts that as progress. A host that is slow, failing or cramped still waits only 1 s, since tenants suffer while it leads.

The median pause is now 0.05 and 0.07 s, in two runs on 32 cores at a load of 36 and 95.

**Tried.** [The unreleased work](../refused-work.md) waited for the flushes but ran them all at once, and paused for 0.5 to 0.7 s on a busy machine.

**Cost.** A stop or a move may take up to 9 s longer. The database serves meanwhile.

**Why it was missed.** As for 13.2.

**Tests.** `UnflushedFailover.AnOrderlyStopWaitsForAFlushThatTakesSeconds` and `AnOrderlyStopFlushesEachOfManyDatabases`. `AnOrderlyStopHandsOverWhatItHasNoRoomToFlush` guards against a wait without end.
