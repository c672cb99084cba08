# 9.302, 9.203 and 9.204: the clock of the operator's command decided

**Found by** a tester of the core (9.302), and one of the operator's tools (9.203, 9.204).

**How they showed.**

- 9.302: on a host's machine whose clock was an hour slow, `db purge --wait` said "has left every copy" at once, and purged nothing. From a fast one, an idle database was rewritten without pause until that time came.
- 9.203: the same rewriting, after a purge from a fast clock while no host answered.
- 9.204: a database that was created from a fast clock read `on time` however late it was.

**Cause.** The command's clock had a vote beside the hosts', although it is often one of theirs, and it decided alone when they were silent. Nothing checked the time of a creation.
In the simulation the operator's clock was always right. It now shares half of the clock steps of the storm, and 2 of 200 seeds failed without the fix.

**Fix.** A purge goes by the database's own time, which its primary reports. Otherwise `admin::CommonTime` gives each machine's clock one vote, and the command's none; creations and overlaps use it too.
`purge::Account` lets the primary's time overrule the clocks, and ignores a creation that lies ahead of all of them.

**Tests.** `OneWrongClock` in `tests/admin/clocks_test.cc`.

**Cost.** Format 3 adds `database_time` to a replica's report. With no primary, a purge can't be asked for until two machines' hosts answer and agree. A creation makes one more round of calls;
if that can't tell the time, it still takes the command's.

**Rejected.** The engine could ignore a request whose time has not come. But a request only ever rises, so one from the future would then hide every real one.
