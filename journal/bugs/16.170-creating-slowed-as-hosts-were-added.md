# 16.170: creating many databases slowed as hosts were added

**Found by** [the drill at size](../drill-at-size.md). With 1,200 hosts, 24,000 took 84 s, and 8.7 requests to etcd each.

**Cause.** New databases came to each host one at a time, so it could batch none of their swaps, and each brought three reads of hosts' starts. The command dialled every host.

**Fix.** They are added one primary after another, and awaited together through a few hosts. [The figures and the costs](../ending-the-waiting.md#creating-16170) are with the other waits.

**Tests.** In `FleetSize`: `CreatingManyDatabasesDoesNotDialEveryHost`, `APrimaryIsGivenItsNewDatabasesTogether` and `AHostThatIsDrainedMeanwhileIsGivenNoMoreOfThem`.
