# 21.3: a slow primary whose round trips pass 1 s never hands over

**Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** The primary's links go to 0.35 s each way, and a second later to 0.7 s. It logs "giving way to other hosts", and still leads 50 s later. Every write through another host gets `TRYAGAIN the way to its primary is too slow`, after 5 s.
- **How bad.** Hang: no forwarded write succeeds for as long as one host is slow.
- **Promise.** S3.
- **Cause.** `Membership::Sounded` gives `CouldLead` only `kSilence` (1 s). A timeout is not `kSystem`, so it returns false even when this host must go. By the code, `db move`, a drain and SIGTERM go the same way, and so does a slow etcd, since the heir reads it within that second. `kDrainLimit` (2 s) is the next such limit.
- **How often.** 5 of 5, and in two more runs with other ramps. The control stays at 0.35 s, and holds.

**Fix.** Three limits assumed a quick host.

- The heir is given two round trips more to answer, and 4 s if it has failed to before. That also lets a handover pass a slow etcd. The wait ends if an eviction becomes urgent.
- A slow primary hands over even if the writes in flight have not committed in 2 s.
- If its heartbeats or commits take a second, it asks the heir to depose it, which takes one message. The heir evicts it without waiting for it to catch up. That wait was 2.5 s more, at a round trip of 1.4 s.

**Cost.** Writes that are in flight on such a primary may get `ERR outcome unknown`.

**Why the simulation and the audit missed it.** As for [21.2](21.2-very-slow-backup-is-readmitted.md).

**Tests.** `VerySlowHost.WhoseRoundTripsPassASecond`, and `MidHandover.ASlowCatalogOnlyDelaysIt`.
