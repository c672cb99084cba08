# Restarting a host: the bottlenecks in turn

## 1. A restart spent most of its time waiting

These figures are from otherwise idle 32-vCPU VMs, a fresh one for each comparison.

A restarted primary waited 300 ms for a primary to attach, though the record named itself. Then it waited
until 900 ms after its start, in case an earlier primary had a lease.

The first idea was to skip the second wait once every in-sync replica had answered the fence. That is
unsafe: an election can drop a frozen primary from the in-sync set while its lease runs, and the winner
can then restart. It has to be every *holder*, with its disk intact, since an empty one may be a new
machine under an old name. `neap host remove` now waits out a lease before it strikes a holder off.

| 1,000 replicas on each of three hosts | until all serve |
| --- | --- |
| before; one run, on a busy machine | 0.97 s |
| neither wait; one run | 0.79 s |
| and descriptors grown early ([write-latency.md](write-latency.md)), and four password checks at once, not two | 0.49 to 0.83 s |

RocksDB took 2.1 to 2.8 s, so the target of six times faster is missed. What remains was not profiled.
