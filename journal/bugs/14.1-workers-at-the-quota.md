# 14.1, 21.22 and 20.60: what a database may store at its quota

| id | found by | how it showed |
| --- | --- | --- |
| 14.1 | a test of applications | BullMQ ran no job, since the script that takes one also sets a lock |
| 21.22 | a test of clients and applications, by a model that had not written them | Celery lost a task: its pop was taken, and the write that files the task was refused |
| 20.60 | a reading of the code against the promises | `XGROUP CREATE ... MKSTREAM` and `SCRIPT LOAD` stored new data |

**Cause.** `Quota::Vet` went by one mark on each command, whether it can grow. A worker's notes had it, and these two lacked it.

**Fix.** At the limit a database takes what is needed to work off a queue, and no other growth. Commands record what they did in `engine/queue_work.h`, and [the manual](../../docs/engine.md#quotas) has the table.
A pop is never refused, so the job that it hands out must always find a place. Pops therefore make room of their own for that, twice their size, which does not end with the allowance.
It is counted before the limit too, since the limit may come between the two writes.

**Rejected.**

- To let all small growth draw on the allowance: producers would use it up, and then the task is lost all the same.
- To excuse a whole pipeline for a pop in it: a `SET` beside the pop would be taken.
- To give the room to the connection that popped: Celery files the task on another. To give it to any write: whoever is retrying a refused write would get it first.
- To refuse every `SCRIPT LOAD`: redis-py loads each script before its first use, also one that only removes.

**21.81**, found by a test of this fix: `SCRIPT LOAD` at first shared the half of the allowance that overwrites may use up. It now has all of it.

**Cost.** A few comparisons for each write. A database whose workers file jobs and never finish them can pass its quota by the size of its lists.

**A worker that started at the quota** still could not register, and so took nothing. Its `HSET`, `SADD` and `SET NX` look like any producer's, so they are known by the names that RQ and Celery give those keys
(`redis/queue_work.cc`). They draw on the allowance. Another library that must register would need its names there.

**A new primary** knew of no pops, and filed only 8 KiB of jobs that were popped before it led. For its first minute it now files any, while the allowance lasts.

**Why it was missed.** The simulation's workers take a job with one command, and no test ran a real worker at the quota.

**Tests.** `Removals` and `WorkersAtTheQuota` in `host_test`, `test_a_worker_that_meets_the_quota_runs_every_job` and `test_bullmq_at_the_quota`.
