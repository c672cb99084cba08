# 27.3: The archive dates a moment too early after a standstill

**Open. Found by** seed 27100541 on 3b6089a5, in a sweep of the merged work.

Every host was paused for 1.1 s with its boot clock, while the wall clocks stayed right. Two seconds later, a restore said that its moment was 8.148, and had writes that were sent as late as 8.803. It was one moment, and lacked nothing. The promise allows 0.2 s.

**The likely cause,** from reading. The hosts take the wall clock's lead over the boot clock for a step, and doubt it for a while. Meanwhile the database's time lags. Commands that need the time [wait](20.15-clocks-that-stood-still.md), but a plain write does not, and the archive dates segments, marks and entries by that time (`Writer::TimeOfDay`).

**No fix has been tried.** `PrimaryClock` knows how far it may lag. The archive could note each stretch in which it did, and refuse a time in one as it does a time in a gap. A mark could wait for the end of the doubt.

The simulation's check is unchanged, so other seeds can fail in this way. It has no directed test yet.
