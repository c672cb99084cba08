# 9.401: with etcd down, a login reached a dropped database of the same name

**Found by** a tester of the fix for 8.21. The bug is older than that fix.

**How it showed.** A database was dropped while its hosts were away, and its name was used again. etcd went down and those hosts returned. A login through another host then
read old values, and its writes were acknowledged and later erased. With only one host away, the new database answered `TRYAGAIN` through every host that did not hold it.

**Causes.**

- A search took the record with the highest version, but a version counts the changes of only one database. The older one usually had more.
- A host that already knew the dropped one kept to it for as long as any host still had it.

**Fix.** A search prefers the database that lists the other as its predecessor, or else the one that was made later. A host whose requests fail looks for a successor once a member says that it lacks the database.
That a name could be used again while the dropped database still served is a bug of its own.

**Tests.** `MissedDrop` in `tests/admin/missed_drop_test.cc`.

**Cost.** With etcd down, a member whose replica does not serve now asks the others for their records too. Through a host that knew the dropped one, requests
get an error for a few seconds. Format 1 lists no predecessors, so there they do until etcd returns.
