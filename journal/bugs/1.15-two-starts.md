# 1.15: a copy of a host's folder and the original both served

**How it showed.** With three replicas, a copy that was started a second time acknowledged a write while the original still had a lease, and
read the old value. With one replica, a frozen original woke and acknowledged a write that the copy lacked.

**Cause.** A restarted winner took a vote under the old primary's name as proof that it had no lease. The guard compared addresses with the last
start only. An only replica needs no lease at all.

**Fix.** A voter answers a fence only once the leases that it has granted are over. That needs no new field, so it holds at every format.

Until [the mode was removed](../two-replicas-at-least.md), a start that could lead an only replica waited for proof that the last one on its folder has ended
(`catalog/tenures.h`). The catalog keeps that start for each folder, so a start on an empty folder in between hides nothing. The label keeps the
folder's place, for when the catalog is lost. A host that wakes from a gap of a second asks etcd before an only replica answers (`Vigil`, since retired).

**Tests.** `tests/host/twin_lease_test.cc` and `tests/e2e/test_twins.py`.

**Cost.** A primary that restarts within a lease waits for the rest of it: 0.2 s, or 0.9 s in format 1. A start reads one more key. Moving a host with an
only replica to another machine takes a flag unless it got SIGTERM, even at the same address; so does a reboot that changes `/etc/machine-id`. After a
freeze, only replicas wait for one read of etcd, or for up to 2.5 s if it is down. Version 0.2 ignores the new key and the new line of the label.

**Wrong guesses.**
- Always waiting out a whole grant after a restart is simpler, but a cluster must serve within 150 ms of its hosts' return.
- A refused call, an answer from another node, and having the same address were each taken as proof. A firewall that rejects calls gives the first
  for a live host, as `AFirewallThatRefusesCallsIsNoProof` showed. The others need only a name that has been pointed elsewhere.
- An only replica was told by `wanted`. An original that is cut off never hears that this has grown.
- Asking etcd after a gap can't be the whole fix. An original that is cut off has no gap, and one that wakes while etcd is down must serve.

**What remained in 0.3.** Take a clone of the whole machine, and an original that reaches its clients but neither etcd nor the clone.

1. To the original, this run is the same as one in which etcd is down and there is no clone. It must serve in that one, so it serves in this.
2. To the clone, this run is the same as one in which the machine lost power and came back: the same disks, the same identity, a new kernel, and no
   word from any other. It must serve in that one with no operator, so it serves in this.

With one replica there is no third party on the path of a request. So one of three promises has to give: service without etcd, recovery from a power
cut without an operator, or this. The same holds for the original folder, restarted beside a cut-off copy, once the catalog has forgotten that copy.
An operator who wrongly gives `--stopped-at` is caught only if the original was frozen for a second, or once it hears from etcd.
With more replicas it matters only if every backup has restarted within the last 0.9 s as well.

## Giving up service without etcd

Of those three, 0.4 gives up the first. An only replica now has etcd [confirm its requests](../confirmed-reads.md), as others have their backups do
(`replication/catalog_confirmer.h`). A clone notes its start in etcd before it serves, so from then on the original confirms nothing.

| option | why not, or why |
| --- | --- |
| a lease in etcd, which a start after another boot waits out | It was the plan. But cloning a running machine often pauses it, and if its clocks stand still it wakes believing in its lease. That is bug 12.1 again. It stays as what `reads_by_lease` does. |
| **a read of etcd after each request came, shared by all that wait** | It needs no clock, and a restart waits for nothing. It [costs](../confirmed-reads.md#what-it-costs) each request that read. |

A fleet of only replicas could swamp etcd, and so hurt databases that have three. So a host's reads are 0.1 ms apart for each node. With 1,500 nodes an only replica's
request thus waits up to 150 ms, unless it is by lease.

With `reads_by_lease` every start waits 0.9 s before it leads an only replica. Waiting only after another boot fails if the clone is restarted within the lease.
A clone has its original's settings, so it knows whether to wait.

`Vigil`, which asked etcd after a gap in the host's ticks, is retired: a clock that stands still shows no gap. The wait for proof (`catalog/tenures.h`) stays.
It no longer keeps two from serving, but it keeps a copy that is started by mistake from losing what the original has taken since. And an original of 0.3 confirms nothing.
