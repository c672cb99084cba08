# 21.24: busy Celery and RQ workers lost jobs in a failover

**Found by.** A test of clients and applications, by a model that had not written them.

**How it showed.** Four workers ran 5,000 jobs through a host that was never harmed. Each kill of the primary lost one or two, which were then in no queue or registry.

**Cause.** Both libraries pop a job, and record it with a second write. If either got `outcome unknown`, the worker exited with the only copy.

**Fix.** From format 5 a forwarded write has a random number. The primary sends that and the write's result to its backups, in the message that has the entry (`replication/kept_results.h`).
If the link to the primary ends, the forwarder waits for the write's fence to close, and asks whoever leads (`host/outcomes.h`). A kept result gives the reply. If there is none, and that
host has all results since the write came to its primary, the write was not done and is sent again. Otherwise the outcome is still unknown.
A result that rests on the time is told only if a backup's clock bore it out.

**Rejected.** A result as a key of the hidden family, or on disk with its entry. A reply holds values that the write has removed, so it would have to be purged by their deadlines.

**A first try** asked only a successor. When just the link was reset, none came, and the write waited 4 s. `ResetsAloneDeposeAndEvictNobody` caught that.

**Cost.** A forwarded write's result is copied on each replica and sent to each backup. A host keeps up to 32 MiB of them, for about 30 s. `outcome unknown` now comes after 4 s
if no primary can be reached, where it could come after 0.2 s.

**What no server can cure.** If the worker's own host dies, or its connection breaks, a pop that has committed may never be read. The database can't tell that from a pop that was read and acted on,
so to put the job back would hand some out twice. Redis loses the job too: a client that sent `BRPOP` and closed without reading left the list empty on both.

**What is left.** An outage of over 4 s gives the second write `TRYAGAIN`, and these workers exit on that as well. Holding it for longer would make stock clients resend.
`Outcomes.APoppedJobShouldBeRecordedThoughAnOutageOutlastsARequest` shows that, and is expected to fail.

**Why it was missed.** `outcome unknown` breaks no promise of the protocol, which is all that the simulation and the audit judge. The applications' tests failed over idle workers.

**Tests.** `Outcomes` and `LostResults` in `host_test`.

[21.110](21.110-a-write-after-a-long-job.md) and [21.111](21.111-a-result-that-was-not-told.md) are what a test of this fix found.
