# 10.40: after a catalog rebuild, a dropped database could serve beside its successor

**Found by** a tester of the fix for [9.505](9.505-two-databases-of-one-name.md), as a suspicion.

**How it showed.** A database's in-sync hosts could not reach etcd, and only a replica that was out of sync heard of its drop. The catalog was lost and rebuilt. `db create` then took the name, while the old hosts still confirmed writes under it.

**Cause.** A creation waits for the last database to have had its name. But a rebuild puts a dropped one back without a name, so there seemed to be none.

**Fix.** Once the catalog has been rebuilt, a creation whose name has no entry also waits for any dropped database of that name that is not yet erased.

**Test.** `NamesakeAfterARebuild`, in `tests/admin/namesake_test.cc`.

**Cost.** One more read of etcd for each `db create`, `db clone` and `db restore`. If the catalog was ever rebuilt, each also lists it once, as `db purge` does. Not measured on a large fleet.

**Rejected.** Giving the name back in the rebuild would be cheaper. But a later rebuild may find a live database of that name, and would rewrite its list of predecessors.
