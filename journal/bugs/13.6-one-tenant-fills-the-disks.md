# 13.6: a tenant that filled its hosts' disks got its neighbours' writes refused

**Found by** a test of faults at the peak, on real processes with disks of 384 MiB.

**How it showed.** A tenant with no quota wrote until it was refused. All 20 of its neighbours, which held a few bytes each, were refused too.

**Cause.** A folder had one flag, `disk_low`, and every database with a copy there obeyed it.

**Fix.** A folder with several databases becomes low a little sooner, which leaves room for the neighbours. While it is low it has a ceiling, which it tells in its heartbeats from format 5.
A write is not held to the full disk if its database stays under the ceilings of all its copies. The ceiling starts just under the largest database, and falls as the room is used.
It depends only on what the disk holds, so a restart or a failover grants nobody more.

Two things that [the unreleased work](../refused-work.md) had found are kept:

- On a small disk, a flood overshoots by more than the whole margin. So the ceiling has a floor, under which all databases together could fill only a quarter of the margin.
- The large tenant wrote on into room that jobs had reserved. It is now stopped by what will be free once reserved and unflushed bytes have been written.

| other option | why not |
| --- | --- |
| That work's rule: a database under half of the average may use half of its allowance, and the folder counts what such databases add | A larger neighbour was still refused, overwrites used the allowance up, and each restart began the count anew |
| Keep the margin in every folder | Built first. A lone database lost 3% of its disk for nobody's sake, and `NoFreeBytes` no longer fitted |
| A job waits up to 5 s for other work rather than borrow the neighbours' room | Built, and taken out. The neighbour of 50 MB below was refused as often |
| Every database may hold a multiple of what is spare | Not built. A tenant would be refused while no disk is low, which is what reports, alerts and reclaiming go by |

**Cost.** The largest database stops sooner by 1/32 of the disk, up to 1 GiB. A write does no more work unless a disk is low.

**What remains.** The room is finite, and a neighbour within an eighth of the largest database's size is refused with it. One that is above the floor is refused while jobs have reserved the room, or if a flood has overshot it.
In these runs on real processes, 21 neighbours each wrote 50 times a second, until 25 s after a flood of up to 33 MB/s was first refused.

| disks | writes refused, of 20 small neighbours | of one that held 50 MB |
| --- | --- | --- |
| 384 MiB | 0, 0 and 23 of over 25,000 | 5%, 5% and 2% |
| 960 MiB | 0 and 0 of 42,000 | 0 and 3% |

Those runs came before the fix of [22.72](22.72-purges-side-by-side-get-writes-refused.md), a regression of this fix.
`FilledByOneTenant.AFastFloodGetsANeighbourRefused` is the expected failure for what remains.

**Why it was missed.** The simulation and the audit accept a refusal from any database with a copy on a full disk.

**Tests.** `FilledByOneTenant.*`, and `ErrandTest.TenantsAreStoppedBeforeJobsHaveWrittenWhatTheyReserved`.
