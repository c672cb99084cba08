# 16.85: a restore waited for a host that was not to lead

**Found by** the simulation, on seed 8600557.

**How it showed.** A restore from the archive served after 0.1 s, and had three replicas in sync. The command gave up 15 s later, since one host "has died several times in a row". No data was at risk.

**The cause.** Placement made a host on probation the preferred primary. Another member led, as it should. But every command that makes a database waited for the handover, which probation puts off for up to 40 s.
A host that can't reach the pool puts it off with no limit.

**What lost.** Keeping placement from choosing such a host. A host can become one just after it was chosen.

**The fix.** `AwaitServing` is content if nothing but that handover is outstanding. `db move` names its primary, and still waits.

**The test.** `PartitionBackupTest.ARestoreDoesNotWaitForAHostThatMayNotLeadYet`.

**The cost.** The handover comes after the command has returned.
