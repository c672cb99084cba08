# 21.2: a host whose round trips pass 2 s calls itself well, and stops its databases for good

**Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** One backup's links grow slower by 0.2 s a second, to 2.2 s each way, so they are never silent. It steps aside. Ten seconds later it logs "as fast as its peers again", and is admitted. From then on every write at the sound primary gets `ERR outcome unknown: ... its disks are slow to answer`. Three other hosts are sound. `status` says "1 of 1 serving", and `doctor` exits 0. At 1.2 s each way, every write takes 2.4 s for good.
- **How bad.** Hang: an outage for as long as one host is slow, and the operator is told that all is well.
- **Promise.** S3, S11.
- **Cause.** `Gait::Ask` gives up at `kAskLimit` (2 s), so `peer.said` lapses, `OwnDrag` finds under two links and no drag, and `Judge` takes that for recovery (silence taken for health). The primary has no check of its own: `Membership::Admissible` goes by the follower's word, and `Follower::failing` is false for one that once was sound and still sends bytes, however far behind its acks are.
- **How often.** 6 of 6. The control stops at 0.6 s, and holds. A single step to 1.2 s does not show it, since the link then keeps dropping.

**Fix.** A host waits for an answer for as long as the link stays up. Silence is no recovery: `Gait::NetworkInDoubt` holds it aside until a link is quick again, or two peers answer.
And the primary no longer goes only by a follower's word: see [21.7](21.7-lagging-replica-is-enlisted.md).
A drag of a second needs no place in etcd, which such a host may not reach. Silence for that long needs none either.

**Why the simulation and the audit missed it.** A limping host's delay in the simulation was at most 150 ms. It is now up to 1.2 s. The audit judges this promise for slow disks only.

**Tests.** `VerySlowHost.WhoseRoundTripsPassFourSeconds` and `NeedsNoPlaceOnTheSidelines`.
