# 15.93 and 16.85: a new database waited for a host that was not to lead it

**Found by** the simulation, on [the work that was not released](../refused-work.md). Tests showed both in this code too.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 15.93 | A restore gave up after two minutes, beside two sound members | It sent its data again and again to the first member that answered the command. That host reached neither etcd nor its peers | A member has five seconds from taking the data to become the primary, and then the next gets it. A copy's member that has no primary, and says that it can't reach the catalog, counts as away |
| 16.85 | `db create` gave up on a database that served, with three replicas in sync | Its preferred primary was on probation, and the command waited for the handover | A command is content if only that handover is outstanding. `db move` names its primary, and still waits |

**Rejected.** Keeping placement from choosing such a host. A host can become one just after it was chosen.

**Cost.** If a member takes over five seconds to lead, as while etcd is down, the backup is sent to the next too.

**Why they were missed.** The simulation lets an operator's command fail during faults.

**Tests.** `AFirstHost.*`.
