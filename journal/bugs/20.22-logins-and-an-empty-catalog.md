# 20.22: logins were judged by an empty catalog

**Found by** a test of the runbook's steps, by a model that had not written them.

**How it showed.** With etcd empty, a host with no replica answered a right password with `WRONGPASS`, and let a replaced one log in. After a partial rebuild, other hosts did the former for a frozen database.

**Cause.** A host took the catalog for whole if it had one of the host's own databases, or if the host had none. It then passed off an old record that it had cached as the catalog's word.

**Fix.** `host/absence` calls a name unknown only if [the catalog is whole](20.28-one-gate-for-a-lost-catalog.md) and does not reserve it, or if it is blank and every host says that it has no replica.
Otherwise the hosts are searched, as with etcd down, and failing that the client gets `TRYAGAIN`. A cached record only says whom to ask.

| option | why not |
| --- | --- |
| never believe a blank catalog | A new cluster would answer every wrong name with `TRYAGAIN` |
| go by what the host's copy of the directory has, and the catalog lacks | Nothing shows once all nodes have restarted, or on a new disk |
| always read the marks one after another | Built first. Five rounds of the gatherer made a refusal 2.5 times as slow. A catalog that was never rebuilt now takes two, as before |

**Cost.** A login for an unknown name reads three keys, or seven after a rebuild, where it read one or two. In a blank catalog it gets `TRYAGAIN` while a host is down.

**Tests.** `tests/admin/lost_logins_test.cc`. The simulation's clients log in again after any refusal.
