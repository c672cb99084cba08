# 13.2: a failover waited for the sum of its replays

**Found by** a test of faults at the peak, on real processes. Failovers had been measured only with little unflushed data.

**How it showed.** A host led 100 databases with 180,000 unflushed keys each, and was killed. Writes paused for about 3.7 s, where half a second is promised.

**Cause.** Each of two heirs had to index 9 million keys. All replays took turns on its one loop, so every database waited for all of them.

**Fix.** `replication/replay.cc` builds each memtable on another thread, from a copy of the `History`. That shares the log's sealed chunks, so the loop does nothing for each entry.
The work owns all that it touches, and its result is dropped if the replica has stopped leading. At most 16 long replays are handed to the threads at once, so short ones and flushes pass the rest.

These runs shared a machine of 32 cores with other work. The test's own limit is 0.75 s, and with nothing unflushed the pause was 0.2 s in all of them.

| median pause | at a load of 36 | at 88 to 115 |
| --- | --- | --- |
| on the loop | not run | 4.1 s |
| off the loop | 0.65 s | 1.5, 1.0 and 0.9 s |

| other option | why not |
| --- | --- |
| The loop lists the entries and joins parts, as in [the unreleased work](../refused-work.md) | With one key in each entry, the loop would still visit 9 million |
| Bound a host's unflushed keys | It costs flushes and merges all the time. A lower `memory` does the same |
| Backups keep memtables | Each write would be indexed three times |

**Cost.** None while serving. A failover now uses up to 16 cores for a moment.

**What remains.** The pause is still about 0.2 s, and the heir's unflushed keys divided by its free cores. A host with few cores gains less.

**Why it was missed.** Simulated work takes no time, and the audit's databases are few and small.

**Tests.** `BusyHeirs.ReplayWithoutWaitingForTurnsOfTheirLoops`, which failed on 9 of its 10 seeds before the fix, and `UnflushedFailover.*`.
A first test timed the whole failover on loops that were never idle, against 0.5 s. That measured the election more than the replay: with the fix it took 0.32 to 0.74 s over 20 seeds, and passed by the luck of its own.
So did a bound of 0.12 s on each seed, which 1 of 160 runs exceeded. The test now holds nine of the ten to that, and their mean to 0.06 s.
