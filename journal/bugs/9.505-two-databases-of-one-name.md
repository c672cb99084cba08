# 9.505: a dropped database served beside its successor, and took writes that were lost

**Found by** a tester of the fixes. Earlier versions have it too.

**How it showed.** A database's three hosts could not reach etcd. `db drop` ran out of time, saying that one of them "is erasing it". A restore under that name then succeeded, on other hosts. Both
databases confirmed writes, and those to the old one vanished when its hosts heard of the drop.

**Cause.** A drop freed the name in the catalog at once. But hosts serve without the catalog, and each takes a name to mean its own replica.

**Fix.** A creation, a clone and a restore wait until the name's last database can't serve. That needs all of its in-sync replicas, for writes and for leases, so it is enough that one has heard of the drop,
and that a lease has passed since if that is not the primary. If they are all gone for good, an operator says so by removing them. `db drop` now says that a host has yet to hear.

**Tests.** `tests/admin/namesake_test.cc`.

**Cost.** One more read of etcd for each new database. While all in-sync hosts of a dropped database are away, its name can't be used; another name can. If only its primary is away, reusing the name takes 0.9 s longer.

**What is trusted.** That hosts which an operator has all removed are not serving, and that nobody both creates and drops that name, unheard, between a command's check and its swap.
