# 24.20: A blocked `XREADGROUP` differs from Redis

**Found by** a test beside Redis 7.0 by a model that had not written the code.

**How it showed,** in 0.4 too. After `FLUSHDB`, `XGROUP CREATE` and `XADD`, a reader of the old stream takes the new entry: `Sleepers::OnWrites` woke nobody for a range delete. And with no `COUNT`, a woken reader gets all of 1,500 entries, where Redis gives 1,000.

**The fix.** A range delete is a write of each stream in it that has consumers, so it cuts a pipeline and wakes them as `DEL` does. A resumed read with no `COUNT` takes 1,000.

The lines knew keys only by their hashes, so they now keep the names of those streams. To wake every consumer of the family would have been shorter, but each `DELRANGE` would then wait for a round trip to all of them.
A consumer that has yet to come back after a failover has no names, and is woken by any range delete in its family.

**The tests** are `Precedence.AConsumerOfAStreamThatARangeDeleteRemovesTakesNothingOfTheNext`, `ARangeDeleteDoesNotWaitForTheConsumersOfOtherStreams` and `AReaderThatHasWaitedAndGaveNoCountGetsAThousandEntries`.
`BlockedModel` missed it because its range deletes spare the streams.
