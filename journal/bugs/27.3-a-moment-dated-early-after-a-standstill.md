# 27.3: the archive dated a moment too early after a standstill

**Found by** seed 27100541 on 3b6089a5, in a sweep of the merged work.

**How it showed.** Every host was paused for 1.1 s with its boot clock, while the wall clocks stayed right. Two seconds later, a restore said that its moment was 8.148, and had writes that were sent as late as 8.803. The promise allows 0.2 s.

**The cause.** The hosts take the wall clock's lead over the boot clock for a step, and doubt it for 2 s. Meanwhile the database's time lags. Commands that need the time [wait](20.15-clocks-that-stood-still.md), but a plain write did not, and a restore goes by each entry's date.
A pause of the primary alone did the same, until its next heartbeat: what it remembered of its peers' clocks had stood still too.

**The fix** is in `replication/dating.h`. If the primary's own clock is more than 0.1 s ahead of the database's time, a write to an archived database waits before it runs.
It goes on once two fresh readings bear the time out, or the time has caught up, or no clock is in doubt any more. So no entry is dated early, and neither is a segment, a mark or a snapshot.
An operator's work on the engine waits likewise, archived or not, which gives a backup its true moment.

| option | why not |
| --- | --- |
| Note each stretch of lag in the writer, and refuse a time in one | A successor ships the same entries without the note. And it refuses where it could answer |
| Log those stretches | It also refuses, and needs a field in every manifest |
| Date entries by the primary's own clock | One fast clock would then misdate them |
| Wait whenever the own clock is in doubt | One clock's step would stop writes for 2 s, though two others outvote it in a round trip |

**Cost.** After all hosts stood still, writes to archived databases wait about 2 s. While the primary's clock is fast and not yet corrected for, each takes one more round trip. Otherwise a write reads the wall clock once more.

**Tests.** `ArchiveAfterAStandstill`, in `tests/archive/standstill_test.cc`. Four of its five fail without the fix, and the fifth guards its cost.
