# 12.61: a client that blocked while the only clock was fast lost its place

**Found by** a test of clocks that are set back, by a model that had not written the code. [12.60](12.60-the-logs-time-taken-for-the-keys.md) has its first half.

**How it showed.** Once the clock was right, clients that blocked later were served first.

**The cause.** One date, `Vigil::since`, was both a client's place in the order and the time that pushes had to outlive.

**The fix.** While any client waits, each new one gets a later `since`, whatever the clock says. The time is now the earlier of that and the client's last look, which format 5 already sends. Before format 5 the order is as it was.
A separate number would have needed a field in three messages.

**The cost.** None that a client can see.

**The tests** are `Precedence.OneThatBlockedWhileTheOnlyClockWasFastKeepsItsPlace` and `ExpiredPush.OneThatStandsBehindSuchAClientGetsWhatOutlivesItsOwnStart`. The simulation does not judge the order of blocked clients.
