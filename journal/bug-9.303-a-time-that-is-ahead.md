# 9.303: a database whose time had got ahead was not purged, and said that it was

**Found by** a tester of the core. Part of it is open.

**How it showed.** With one replica, the host's clock was eight days fast for a few seconds. Afterwards `db purge --wait` returned at once and left the value, and `purged_through` was later than the delete.

**Cause.** A database's time never goes back, so it stood still, eight days ahead. The purge went by the wall clock, and every slice seemed to be past that already. The account capped the figure at now, which made "ahead" read as "done".
The simulation lets no database have a wrong clock as its only one.

**Fix.** The purge asks for the primary's time (format 3), and a time that stands still moves on by one microsecond for it. It states the real time. A figure that is ahead of every clock reads as unknown.

**More ways in,** which a tester of the fix found:

- 9.502: a purge during the host's restart fell back on the wall clock. With `--wait` it now asks again once the replica serves, and no figure that is ahead satisfies a request that is not. While the clock was still fast it vouched for its own figures; the operator's now bounds them, to within a minute.
- 9.801: the first fix of that refused to record a purge while the replica was away, against the manual. It is recorded by the clocks again, which does too little if the time is also ahead.
- 9.504, which the fix had caused: the steps for purges of an empty database were not logged, so after a restart the time could never reach the request, and every slice stayed due. They are logged now.
- 9.506: periodic rewrites stopped for a slice that was made after the step, since it was given the clock's offset from before.

**Tests.** `TheOnlyClock` in `tests/admin/clocks_test.cc`. `ShouldClaimNothingFalseAfterwards` is expected to fail.

**What is left.** Once the clock has caught up, a slice that was stamped while the time stood still looks like any other. Its figure is then too high by up to the clock's error, until its next rewrite.
While the only clock is still wrong, nothing can know that. Once it has been set back the host could, and would have to store which stamps are too high. That has not been tried.

**Cost.** With one replica, `db purge` logs one entry.

**Rejected.** Letting such a time run on keeps deadlines no better, since rewrites already go on by the time since boot. Setting it back would revive expired keys.
