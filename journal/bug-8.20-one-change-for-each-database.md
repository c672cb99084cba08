# 8.20: failovers and restarts of very many databases pass their bounds (open)

This was part of bugs 7.13 and 7.14. A failover was first promised within 2 s, and service after any fault within 20 s.

**How it shows.** A frozen host with 3,000 replicas costs up to 2.3 s, and up to 2.1 s on an idle machine. After a restart of 240,000 databases on one machine, the last serves in 150 s. [Scaling](../docs/scaling.md) has the figures.

**Cause.** A new primary, or a smaller in-sync set, is one change in etcd for each database, at about 0.4 ms of its CPU. A freeze first takes a second to notice. That leaves room for about 2,000 changes within 2 s, and 45,000 within 20 s.

**What was tried.** [Four ways](many-at-once.md#a-frozen-host-with-3000-replicas-not-solved) to get the changes through sooner. None brought 3,000 under 2 s. A shorter silence would depose sound hosts on a busy machine.

**What would help.** One change for a host, in place of one for each database. That is another protocol, and would only move the limit: each database must still hold an election and replay its log. No fixed time holds for any number of them.

**Tests.** `ManyDatabasesTest` gives the simulated etcd that cost. It holds both bounds at 1,000 replicas and 24,000 databases, and expects them to fail at 3,000 and 240,000.
