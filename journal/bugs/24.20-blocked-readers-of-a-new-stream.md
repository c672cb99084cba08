# 24.20: A blocked `XREADGROUP` differs from Redis

**Found by** a test beside Redis 7.0 by a model that had not written the code.

**Open,** and in 0.4 too; no fix was tried. After `FLUSHDB`, `XGROUP CREATE` and `XADD`, a reader of the old stream takes the new entry: `Sleepers::OnWrites` wakes nobody for a range delete. And with no `COUNT`, a woken reader gets all of 1,500 entries, where Redis gives 1,000.
