# 21.8: a backup whose link falls to 10 Mbit/s never steps aside

**Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** Real TCP, shaped by the kernel (BBR here), with a queue of 20 or 200 ms. Twenty clients write 30 KB values. Writes go from 0.01 s to 0.41 s, and stay there for the 70 s watched. The host stays in sync, and `doctor` names no problem.
- **How bad.** Late, for as long as the fault lasts.
- **Promise.** S3.
- **Cause** (from the code). `Gait` times only the host's own outgoing links. A backup's are idle, and the backlog is in its primary's connection to it. The primary sees that one slow link, but "one slow link may be the peer's fault", and nobody acts on it.
- **How often.** 5 of 5, and once through a proxy. The control, at 1 Gbit/s, holds.

**Fix.** `host/backlogs.h` times the heartbeats of every link, against the quickest that the link has had. A loaded link that is slow is compared with those that carry at least half as much.
There always is one, since each write goes to both backups. If that one is quick, the sender tells the peer, which counts it as drag and steps aside in the usual way. If none is, the drag is the sender's.

If the link narrowed before the first write, the host took the queue for its usual round trip, in 11 of 20 simulated runs. A backlog no longer counts towards that.

**Not chosen.** The four peers that a host asks already may not include the loaded link. And the receiver alone can't tell whose end is narrow.

**Limits.** Peers are told from format 5. For links that are all too narrow, see [22.70](22.70-equally-narrow-links.md).

**Why the simulation and the audit missed it.** As for [21.7](21.7-lagging-replica-is-enlisted.md).

**Tests.** `VerySlowHost.WhoseLinkNarrows` and `WhoseLinkNarrowedWhileItWasIdle`.
