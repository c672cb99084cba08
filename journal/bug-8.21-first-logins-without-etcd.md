# 8.21: with etcd down, a first login in a large fleet waited (narrowed)

This was part of bug 7.14.

**How it showed.** A host that had never heard of a database answered `TRYAGAIN` for 10 ms for each node, 14 s with 1,500.

**Cause.** Without etcd, its only way to find a name was to dial every host. It put that off, lest a slow etcd make the whole fleet do so.

**Fix.** The controller follows every record already. After a second without etcd, a host asks it which hosts have the name, and takes the record from those. That dials four hosts.

**Tests.** `LargeFleet.AFirstLoginDoesNotWaitForACatalogThatIsDown`. `HostsAreAskedOnceTheCatalogHasStayedDown` expects the failure that is left.

**Cost.** One new message, from format 3. The controller keeps each database's name.

**Still open.** If the controller is down too, none can be elected, and the login waits as before. Searching sooner would bring back [the storm of handshakes](handshake-storms.md).
