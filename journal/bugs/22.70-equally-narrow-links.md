# 22.70: with every link equally narrow, each primary is deposed in turn

**Found by** a test of the fix of [21.8](21.8-narrow-link-never-steps-aside.md), by a model that had not written it. No release had it.

- **How it showed.** Three hosts with uplinks of 4 to 8 Mbit/s, and twenty clients that write 30 KB values. Between 5% and 38% of the writes failed, many with an unknown outcome. Before that fix none did.
- **Cause.** A queue on all of a primary's links counted as its own drag. Backups send little, so they always looked better. The heir then had the same queue.

**Fix.** A host with such a queue has one backup send the other a quarter of a second of its load (`Backlogs::TryPeers`). Its own network is excused until that proves quick, or brings no answer.
And a primary with 16 KiB in flight is deposed only once its heartbeats take as long as a request may. Its handover waits as long for the writes in flight.

At 20 Mbit/s a backup still stepped aside in 4 of 5 runs, probably when the other's connection won most of the primary's uplink. So a peer is now blamed only if the quick link passes the same trial. Then none did in 4 runs.

**Tried first.** One handover as the trial, after which both hosts took the queue for the load's. That ended the rotation, but 9% to 32% of the writes still failed. Writes are forwarded after a handover, and can't be over such a queue.

**Cost.** While a host has such a queue, its peers send up to 2 MiB each way every 5 s. Before format 5 there is no trial, and only round trips and losses count, as in 0.4.

**Why the simulation and the audit missed it.** Its tests narrowed one host at a time, and its checker allows requests to fail.

**Tests.** `VerySlowHost.StaysIfEveryLinkIsAsNarrow` and `IsNotDeposedForAQueueWhoseWritesCommitInTime`. The simulation has no uplink that connections share, so the rule on blame was checked only on real processes.
