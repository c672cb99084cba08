# 3.5: an old password worked on after its overlap

**How it showed.** At a host whose clock was an hour behind, it worked for an hour more. And idle connections to a primary that was then
drained were never closed.

**Cause.** Each host compared the overlap's end with its own clock, and the operator's clock set that end. A host did not ask for a
database's record while its route named itself as the primary, even when its replica had gone.

**Fix.** A host takes the middle of its own clock and two others, from its links' heartbeats (`host/finding/common_time.h`), and dials some if an
old password needs them. With fewer to hand it goes on from their last agreement. `db set` takes the middle of three too.
It first took the database's time, but with one copy that is one host's clock.
Having the primary erase the password was the other choice, but an overlap must end while etcd is away too. A host with no replica always asks.

**Test.** `tests/host/access_test.cc` and `tests/admin/overlap_test.cc`. The simulation sets clocks wrong, but changes no password.

**Cost.** Only for a database that has had an overlap: a login may wait up to 0.3 s, once in 10 s, for hosts that don't answer. If only two
clocks have ever been heard and they differ, the later one counts, so the overlap may end early.
