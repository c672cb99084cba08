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

## What it gained
Medians of three runs, with 256 connections and 64 skewed tenants. [Performance](earlier-figures.md#requests-on-eight-cores) has the ranges and the method.

| | aim | no pipeline | pipeline 16 |
| --- | --- | --- | --- |
| GETs, 8 cores over 1 | 6 | 6.96 | 7.43 |
| GETs over Kvrocks | 2 and 4 | 1.43 | 3.12 |
| GETs over Valkey | 1.5 and 3 | 0.81 | 2.48 |
| SETs, 8 cores over 1 | 4, pipelined | 1.07 | 1.37 |
| SETs over Kvrocks | 5 and 20 | 1.77 | 12.6 |
| SETs over Valkey | 3 and 8 | 1.46 | 6.13 |
| SETs with four hosts on each machine, over one | | 1.72 | 1.28 |

Only the first aim is reached. One hot database is faster at every mix, and a quiet host is unchanged.

**Reads** now cost on eight cores what they cost on one, so what is left is the cost of a GET. The profiles are from a busy machine. Without a pipeline,
71% of the time is the kernel's and 22% is Neap's own code. Twice Kvrocks would allow 16 us for a GET, which is about the kernel's part alone. With a pipeline
the time goes to memory: copying values 14%, searching blocks 16%, filters and index pages 8%. Prefetching across a batch was not tried.

**Writes** gained far less than I had guessed. I expected the loop to spend 4 us on a SET once its system calls were gone. On the busy machine it spent 20. Its profile is
flat, and looks like cache misses: a write waits for its commit in a dozen coroutine frames, which are cold by the time that 255 others have had their turn.
A third was sleeping and waking. Four hosts on each machine stand in for four shards with a log each, and gave 1.3 to 1.7 times. All twelve
synced to one disk, and 256 connections that each wait for a commit can't go much faster, so that understates what shards could do on separate machines.
The next things to try are joining several connections' writes into one transaction, and then shards.

**Mixed pipelines** at first went to the loop whole. With 5% SETs the desks then answered 44% of the commands. They now keep the reads at both ends, and
answer 86%. The rate went from 567,000 a second, in one run, to 758,000.

## Safety
The thread that renews leases is the one that owns the data. A desk checks the lease while the loop stands still, so that moment lies within the
request, and the state is that of the moment. A desk that sticks during a visit stops the loop, and the host loses its leases as a frozen one does.
One that sticks elsewhere holds no lease and no data. The host does not give up its databases for it, which would cost every tenant a failover and
would not free those sockets.

Simulated events never overlap, so the simulation covers the order of messages and a stuck desk, but not races. Those are ThreadSanitizer's, in
`test_cores.py` and the fault run. Three planted bugs are caught: no lease check, showing an uncommitted write, and answering ahead of the session.
