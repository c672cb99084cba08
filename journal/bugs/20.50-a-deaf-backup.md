# 20.50: a backup that hears nothing stops its database for 2 s

**Found by** a test of leadership at 41716b6, by a model that had not written it.

**How it showed.** Nothing reached one backup, though what it sent got through. In about half of the tries its database took no write for 2 s, where 1.5 s is promised.

**Cause.** Both ends count a second of silence. If the backup's ended first it hung up, and `Links::OnClosed` dated the silence from then. `Follower::failing` waited a second more.

**Fix.** A link that closes after it has missed a heartbeat has been down since it was last heard. One that was sound until it closed still gets a whole second to be dialled again.

**Why the simulation and the audit missed it.** The simulation cuts links one way, but does not time the pause. The audit held in three trials of three.

**Test.** `VerySlowHost.ThatHearsNothingOrIsNotHeard`, for primaries too.
