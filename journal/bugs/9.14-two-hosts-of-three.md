# 9.14: two hosts of three are not enough if one had been out of sync

**Found by** the audit, in a case that killed all three hosts and started two.

**How it showed.** The database answered `TRYAGAIN`, and asked for the third host. The promise of service said that two replicas which restart with their disks are enough, and not that they must have been in sync.

**Cause.** A backup that dies is evicted, at once if a write is waiting. So hosts that die one after another may leave only two in sync, and if the one that was evicted returns with one of those, there is one witness.

**No fix is possible.** Let A and B be in sync, and C be down. The [faults](../../docs/promises.md#the-faults) include one disk's going back while its host is stopped. Take two stories that are the same up to some moment:

1. A and B then lose power. A and C return.
2. A and B first acknowledge one more write, and then lose power. A's disk goes back to that moment. A and C return.

A's disk is the same in both. So is C's, which was down, and so is etcd, which takes no part in a write. Whatever A and C do in the first story, they do in the second.
If they serve, they lose an acknowledged write, which B still has. So they wait for B, or for `neap db accept-loss`.

| tried on paper | why not |
| --- | --- |
| counting C as a witness if its log ends where A's does | It does in the second story too. Commits did not wait for C |
| noting in etcd how far the log went at the eviction | The lost write comes later |
| noting every commit in etcd while only two are in sync | That makes etcd the third replica. With etcd down those databases would stop, which breaks another promise, and one dead host would send it all of their writes |
| trusting a host that was killed, but whose machine stayed up | Its folder can be put back from a copy just as well |
| never evicting | Writes would stop with any one host |

The first of these was later built, with any sound replica whose log goes no further as a second witness. The first story then served. So did the second, with the value from before the acknowledged write, and that write was still lost once B had returned. It was not kept.

The promise now says what it takes. The database names the host that it needs.

**Tests.** `FailoverWithoutASecondWitness` tells both stories. `AnOldDiskLosesNoWrite` passes, and `ASoundDiskShouldServe` is expected to fail.
