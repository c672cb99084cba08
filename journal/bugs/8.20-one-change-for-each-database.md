# 8.20: failovers and restarts of very many databases pass their bounds (narrowed)

This was part of bugs 7.13 and 7.14. A failover was first promised within 2 s, and service after any fault within 20 s.

**How it shows.** A frozen host with 3,000 replicas costs up to 2.3 s, and up to 2.1 s on an idle machine. After a restart of 240,000 databases on one machine, the last serves in 150 s. [Scaling](../../docs/scaling.md#how-recovery-grows) has the bound.

**Cause.** A new primary, or a smaller in-sync set, is one change in etcd for each database, at about 0.4 ms of its CPU. A freeze first takes a second to notice. That leaves room for about 2,000 changes within 2 s, and 45,000 within 20 s.

**What was fixed.** A database that a client was waiting for queued behind all the idle ones. Now idle elections pass a second queue first, and idle evictions wait with the changes that are not urgent. In the simulation:

| | in use | before | now |
| --- | --- | --- | --- |
| a host with 3,000 replicas freezes | 300 | 2.3 s | 1.5 s |
| 240,000 databases restart | 24,000 | 133 s | 25 s |
| | 9,600 | not run | 13 s |

There 100 databases stand for all, and only etcd's time counts. It was not measured on real processes. It gains little where hosts are so many that each has under 512 elections.

**Why no design has a fixed time for any number.** Let a client of each of n databases send a write when the fault ends. Each write must be received, synced on two hosts and answered, whatever the protocol. That takes some time c > 0 of a fleet's
finite processors, so the last answer comes after at least n c, which passes any bound for a large enough n. That n is not far off. With no fault at all, reading back the 240,000 databases took 44 s on that machine. Of the restart's 893 s of CPU,
the changes in etcd account for about 100 s, and the rest would still take eight cores 100 s. So the promise must name a number, and it names the 24,000 that the system was built for.

**What is left.** That proof does not cover 3,000 busy replicas in 2 s, which a better design could meet.

| tried or weighed | why not |
| --- | --- |
| [four ways](../many-at-once.md#a-frozen-host-with-3000-replicas-not-solved) to get the changes through sooner | none brought 3,000 under 2 s |
| a shorter silence for a host with many replicas | it would have to be 0.6 s, which is two idle heartbeats, and such hosts stall the most |
| one change that evicts a backup from all of a primary's databases | until each record followed, that backup would look in sync while it lacked acknowledged writes. Every vote, rebuild and purge account would have to read two records, and one that did not would lose data |
| resuming the old epoch after a restart | [two entries could share a position](../restart.md#4-second-design-raise-the-epoch-first) |

**Tests.** `ManyDatabasesTest` gives the simulated etcd that cost. `InAFreezeThoseInUseDoNotWaitForTheIdle` and `NorDoTheyInARestart` hold the fix. With every database in use, it holds both bounds at 1,000 replicas and 24,000 databases, and expects them to fail at 3,000 and 240,000.

**Cost.** In a large failover, an idle database may keep a dead backup in its in-sync set for up to 2 s longer. No write is acknowledged meanwhile, and the first request ends that wait.
