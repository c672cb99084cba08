# 10.48: a clock that was fast for a moment expired an idle database's keys

**Found by** a tester of the fix for [9.303](9.303-a-time-that-is-ahead.md), which had caused it.

**How it showed.** A host's clock was a day fast for a second. The keys with a time to live expired in every database that had its only replica there, even in those that nobody used.

**Cause.** A lone replica had begun to look at its clock twice a second, and did so by asking for the database's time. That moves the time on, and it never goes back.

**Fix.** The look leaves the time alone, and a step back counts only if the time had followed the clock.

**Test.** `OneWrongClock.ThatIsALoneReplicasForAMomentDoesNothingToAnIdleDatabase`, in `tests/admin/clocks_test.cc`.

**Cost.** None.
