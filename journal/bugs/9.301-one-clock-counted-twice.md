# 9.301: a machine with two hosts seconded its own wrong clock

**Found by** a tester of the core.

**How it showed.** Three machines ran two hosts each. With one machine down, another's clock ran a day fast for 6 s. All 12 databases lost every key
that had a time to live. With two replicas, the clock alone was enough.

**Cause.** A primary took any host that it had a link to as a witness, and counted clocks by process. Its neighbour read the same clock. The end
of a password's overlap, and `doctor`'s median, were decided likewise. The simulation missed it because it gives every host a machine of its own.

**Fix.** `replication::Witnesses` hears one clock for each machine, by the peer address that placement also goes by. A database that is left on one
machine follows its clock only while that has not stepped. If the whole fleet is on one machine, there is nothing better to prefer, and processes count as before.

**Tests.** `OneWrongClock` in `tests/admin/clocks_test.cc`.

**Cost.** A comparison of short strings for each backup, whenever a primary reads its time. Not measured. A machine that is named in two ways still counts twice.

**A wrong guess (9.501).** At first only a primary's reckoning remembered a step. A tester of the fix stepped the clock of two replicas and then restarted the third, whose databases got new primaries that knew of no step.
Now the host remembers, in `WaryClock::error`.

**Another (9.802).** That first dropped a doubted clock altogether. A tester showed that a dead host's error of 1 s then had commands refused for minutes of doubt. Now the clock counts twice, with its error and without, as two that differ.

**Rejected.** The kernel's boot id would catch those too, but it needs format 3, and is the same for containers that are given clocks of their own.
