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

**Cost.** A forwarded write's result is copied on each replica and sent to each backup. A host keeps up to 32 MiB of them, for a limited time. `outcome unknown` now comes after 4 s
if no primary can be reached, where it could come after 0.2 s.

**What no server can cure.** If the worker's own host dies, or its connection breaks, a pop that has committed may never be read. The database can't tell that from a pop that was read and acted on,
so to put the job back would hand some out twice. Redis loses the job too: a client that sent `BRPOP` and closed without reading left the list empty on both.

**Longer outages.** Three outages of 7 s cost four Celery workers 8 jobs, and RQ's 3. After 4 s the second write got `TRYAGAIN`, or the pop `outcome unknown`, and these workers exit on either. Holding every client for longer would make stock clients resend.
So only these workers wait, for up to 5 minutes, and results are kept as long. A batch is a worker's if its connection has waited for one of their queues, or it names a key that only they write (`redis::IsWorkers`).
A write whose client closes meanwhile is dropped, as any is. The cost is that a worker on a host that is cut off waits there, unless it has a timeout of its own.

**What is left.** An outage of over 5 minutes, one that restarts every replica that had the pop's result, and RQ's `--burst`, which does not block and so is not known at its first read.
Redis 7.0.15 does worse. With `appendfsync always`, it was killed between the pop and the next command of RQ 1.13 and of Kombu 5.2.4. Each raised `ConnectionError`, and after a restart the job was in no queue or registry.

**Why it was missed.** `outcome unknown` breaks no promise of the protocol, which is all that the simulation and the audit judge. The applications' tests failed over idle workers.

**Tests.** `Outcomes` and `LostResults` in `host_test`.

[21.110](21.110-a-write-after-a-long-job.md) and [21.111](21.111-a-result-that-was-not-told.md) are what a test of this fix found.

## A pop's result in the log

**Found by.** A test of the admitted limits on real processes, by a model that had not written the code. A worker's connection stayed open while all three replicas restarted, and it got `outcome unknown` for a job that was gone.

**Fix.** Two things were still bounded by time or by memory, though giving up can only lose the job.

- A batch with a pop waits for its outcome for as long as its client is connected (`Router::AwaitReply`). It goes by the command, and needs no name of a library's keys. One that surely was not done still gets `TRYAGAIN` after 4 s.
- From format 7, the result of a write that takes something, or is a worker's, is part of its entry in the log. A new primary takes those into memory before it flushes, and one whose memory has let a result go looks in its log.

**Purging.** This had been rejected above, since a reply holds what its write removed. But an entry's time is that of the removal, so the log's own bound answers for it. Two things would not be covered, and are left out:
the result of a blocked client that was served from a key that had since expired, and the archive's copy of the entry.

**Cost.** A popped value is logged twice, and sent to each follower twice with its pop. So is the reply of a script that writes and returns data. An entry takes 32 bytes more of memory.
A client whose pop is in doubt on a host that is cut off waits there until it closes.

**What is left,** beside a connection that ends:

- The reply is lost, the log is flushed, and only then every replica restarts or 5 minutes pass, all before the client's host can ask. A result that outlasted the flush would outlast a purge too.
- A reply of over 1 MiB is not kept, nor does a script that pops wait beyond 4 s.
- The job was delivered, and the worker exits with it at an error for its *next* command: after 5 minutes, after 4 s with `rq worker --burst`, or if every replica restarts just as that command has reached the primary.

**Tests.** `LoggedResults`, `LostResults.AWorkersJobIsEitherGivenToItOrLeftInItsQueue`, `Outcomes.AnyPopThatWasDoneIsAnsweredAfterALongOutage` and `LongOutage.SoIsAnyPopThereThatWasLogged`.

## Scripts, blocks and followers

Two parts of [31.223](31.210-left-by-the-first-fixes.md) are fixed.

- A script, and a block that reads and then removes, wait for their outcome as a pop does. Nothing tells which scripts pop, so any `EVAL` that is in doubt on a host that is cut off waits until its client closes.
- Every replica takes the results from its log as it starts, and not only the primary. So they outlast a restart, a flush and then a failover.

The tests are `Outcomes.SoIsAScriptThatPopsAndABlockThatReadsAndDeletes` and `LoggedResults.AndAFailoverAfterThat`.

The rest needs a result that stays until its client's host has had it: a key of the hidden family, deleted when that host confirms, and purged by the deadline of what it holds. That costs each pop a second write.
