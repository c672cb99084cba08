# 23.71 and 23.73: who waits out a long outage

**Found by** a test of the fix for 21.24 with stock Celery, by a model that had not written it. No release had 23.71.

| bug | how it showed | the cause | the fix |
| --- | --- | --- | --- |
| 23.73 | With both backups paused for 8 s, a worker on the primary's host got `outcome unknown` for an acknowledgement, and exited with a job | A local write's result was kept only if it popped or recorded a job, so there was nothing to wait for | It is also kept if the connection is a worker's, or it writes `unacked_index` |
| 23.71 | `send_task` through a topic exchange hung for the whole outage | Producers read `_kombu.binding.*`, which counted as a worker's key | Only the bindings of control messages and events do |

**The cost.** The results of a local worker's writes go to the backups, as those of a forwarded one's do. A worker that declares its queues during an outage gets `TRYAGAIN` after 4 s; it has no job then.

**What is left.** A client that reads `rq:worker*`, such as a dashboard, waits as a worker does.

**The tests** are `LongOutage` in `host_test`. The simulation and the audit accept `outcome unknown`, and use none of these names.
