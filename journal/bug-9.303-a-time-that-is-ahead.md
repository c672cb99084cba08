# 9.303: a database whose time had got ahead was not purged, and said that it was

**Found by** a tester of the core. Part of it is open.

**How it showed.** With one replica, the host's clock was eight days fast for a few seconds. Afterwards `db purge --wait` returned at once and left the value, and `purged_through` was later than the delete.

**Cause.** A database's time never goes back, so it stood still, eight days ahead. The purge went by the wall clock, and every slice seemed to be past that already. The account capped the figure at now, which made "ahead" read as "done".
The simulation lets no database have a wrong clock as its only one.

**Fix.** The purge asks for the primary's time (format 3), and a time that stands still moves on by one microsecond for it. It states the real time. A figure that is ahead of every clock reads as unknown.

**Tests.** `TheOnlyClock` in `tests/admin/clocks_test.cc`. `ShouldClaimNothingFalseAfterwards` is expected to fail.

**What is left.** Once the clock has caught up, a slice that was stamped while the time stood still looks like any other. Its figure is then too high by up to the clock's error, until its next rewrite.
While the only clock is still wrong, nothing can know that. Once it has been set back the host could, and would have to store which stamps are too high. That has not been tried.

**Cost.** None measured.

**Rejected.** Letting such a time run on keeps deadlines no better, since rewrites already go on by the time since boot. Setting it back would revive expired keys.
