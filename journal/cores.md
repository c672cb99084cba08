# Many cores: desks beside one loop, not shards

## The problem
One thread served a host. Neap led Kvrocks for each CPU-second and lost for each machine: on 8 cores it answered 0.14 of Kvrocks's GETs, and 0.38
with a pipeline. Without a pipeline, seven tenths of a GET's time is the kernel's TCP.

## Options
**Shards that own replicas,** each with its own loop and links, and one log for the folder on a loop of its own. It is the only design in which
writes scale within one process. It was not built. The log calls its owner synchronously for checkpoints and replay, and the file store, the
errands, the cache and the tenants' accounts are each one unlocked object for the host, so every one of them would have become a protocol.
Links would have needed a new format, so nothing would have been gained before `neap upgrade --finish`. And the busiest of 64 skewed tenants has
a fifth of the load, which caps 8 cores at 4.7 times one unless its reads can leave its shard. So the way to read from other threads was needed in any case.

**A process for each core,** or for every few, needs no code: several hosts on one machine, in one zone. It is measured below as the way to more writes.
As a default it multiplies syncs, links, idle cost and the operator's list of hosts, and does nothing for one hot database.

**Threads for I/O only,** as in Valkey, leave the lookups on one thread. Those are most of a pipelined GET, so it would stop near 1.4 times one core.

**Desks** are I/O threads that can also read. This was built. Three choices made it small:

- *One coarse lock, taken by the loop for each whole turn.* Locks for each database would let reads overlap the loop's work. But the cache evicts
  across databases, and every later change to the engine would have had to remember them. With the coarse lock no other code knows of threads.
  The price is that reads stop while the loop works, which shows in mixed loads.
- *A desk waits at the lock, and does not hand the read to the loop when it finds that busy.* Handing over feeds itself: the loop is then busy with
  reads, so more are handed over. The lock goes to whoever has waited, so neither side starves.
- *Sessions stay on the loop.* A desk has only the socket and four fields. Accounts, cursors, transactions and subscriptions are untouched, and
  cutting a connection's bytes anywhere is always right, since TCP may do the same.

A glance takes no references to cached pages, since all cores would contend for the count of a hot run's root. It caches nothing either.
A miss is read from the page cache at the desk, and one batch in 64 takes its misses to the loop so that the cache still learns.

## Safety
The thread that renews leases is the one that owns the data. A desk checks the lease while the loop stands still, so that moment lies within the
request, and the state is that of the moment. A desk that sticks during a visit stops the loop, and the host loses its leases as a frozen one does.
One that sticks elsewhere holds no lease and no data. The host does not give up its databases for it, which would cost every tenant a failover and
would not free those sockets.

Simulated events never overlap, so the simulation covers the order of messages and a stuck desk, but not races. Those are ThreadSanitizer's, in
`test_cores.py` and the fault run. Three planted bugs are caught: no lease check, showing an uncommitted write, and answering ahead of the session.
