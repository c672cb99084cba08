# 24.90: a closed client's slow pop took an element

**Found by** a test of promises under faults, by a model that had not written the code.

**Cause.** The look before logging went by a list of commands, which had only the pops from lists. `BZPOPMIN`, `BLMOVE`, `SPOP` and `XREADGROUP` were not on it.

**The fix** has no list. A command that writes, stores nothing new, and replies with data has taken that. So has a script that calls one, or that writes and replies with data. See [late writes](../late-writes.md).

**The test** is `DepartedClients.NoKindOfSlowPopTakesAnElement`, at the primary and through another host.
