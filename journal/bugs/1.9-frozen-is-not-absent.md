# Bug 1.9: A frozen database counted as absent

**How it showed.** `db drop --set-aside` erased a frozen, newer database of the same name. `host drain` and `host remove` passed the hosts
that had its only copies.

**Cause.** Both asked only whether the catalog had it.

**Fix.** `Strays::SetAside` tells a leftover from a frozen database, for `purges` and the drop alike, and the drop checks again after its
prompt. A drain ends by asking the host what it has. A host that can't say is refused while the catalog may lack databases.

**Test.** `DroppingWhatIsSetAsideLeavesAFrozenNamesake`, `IsNotSetAsideWhileTheRealReplicasMayBeOutOfSight` and
`TheHostsOfAFrozenDatabaseAreNotDrained`.

**Cost.** A leftover can be erased only with every host heard or removed, unless a later record proves the drop. Draining a host that is
down costs one survey of the fleet.

**Rejected.** Refusing every drain while any name is reserved would deadlock: erasing a leftover needs the dead host removed.
