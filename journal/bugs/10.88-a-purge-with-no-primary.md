# 10.88: a purge that found no primary could purge nothing, and count as done

**Found by** a tester of the fix for [9.303](9.303-a-time-that-is-ahead.md).

**How it showed.** On one machine, the clock had been 20 s fast and was set right. During a failover, `db purge --wait` waited for the clock to catch up and then said that the data had left every copy.
It was in three files.

**Cause.** With no primary to ask, the request went by the clocks, which were behind the times of the slices. So no slice was due. Those times read as unknown only while they were ahead.
The fix for 9.502 asked again, but only with one replica and `--wait`. The simulation lets no database have a wrong clock as its only one.

**Fix.** Such a request is counted in the record's `undated_purges` (format 3). Whichever primary next sees that moves the request past the last entry of its log, and clears the count.
Until then the account has every place behind the request, and the command follows the record. So no clock decides, whether or not the step was seen or anyone watches.

Before format 3 no primary can tell its time. If `--wait` has seen a place's time ahead of its request, it asks again once the clocks have caught up. A request that nobody watches still does too little there.

**Tests.** `SharedClockInAFailover`, `SharedClock.SparesNoDeletionFromAPurgeThatIsWatchedBeforeFormat3` and `TheOnlyClock.NorFromOneThatIsOnlyRecordedWhileItsHostIsAway`, in `tests/admin`.

**Cost.** A new field in the record, and one more swap for a purge that no primary answered. If etcd goes down between the two, the purge is carried out, but reads as `purging` until etcd is back.

**Rejected.** Taking the setback off each place in `Account::Behind` would stop the false claim, but nothing would make a slice due, so the request would never be met. Nor could one that a primary had dated, while its time stands still.
