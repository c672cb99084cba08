# 20.27: version 0.1 still ran a cluster that had been migrated

**Found by** a test of what the code assumes of earlier releases, by a model that had not written it.

**How it showed.** 0.1 was started by mistake after `upgrade --offline`, and before this version. It created a database and backed it up. A later purge said "every copy".

**Cause.** 0.1 reads no format, and the migration changed nothing that it does read. It notes no backups, and its database was dated after the upgrade.

**Fix.** The migration gives each node's entry a version, a field that 0.1 can't read. Its nodes can then neither register nor find each other, and its commands see no host to put a database on.

| option | why not |
| --- | --- |
| store a record that it can't read under the id that its commands probe | Every later version would list that record |
| only make `cluster.json` unreadable to it | The migration reaches only one machine's copy |

**Cost.** One write for each node, once.

That left two things. Its nodes don't exit, so its `neap up` failed only after ten minutes. And a catalog that was lost has no entries to change.

- For a cluster from `neap up`, the migration also puts `"tls": null` or `"client_tls": null` in `cluster.json`. Every command of an earlier release then fails at once.
- On other machines with a lost catalog, 0.1 can still start. Entries for the nodes of the cluster file would stop it, but would also make the catalog look new rather than lost.
  So that is made harmless instead: a host that finds its folder at format 1 moves `neap/upgraded` up to the latest database there, and purges of those allow for unknown backups.

**Tests.** `test_version_01_cannot_run_a_cluster_that_has_been_migrated` and `test_purges_allow_for_version_01_after_a_migration_without_a_catalog`, with the real 0.1.
`test_version_01_cannot_run_a_cluster_that_was_migrated_without_a_catalog` is expected to fail. The simulation runs no earlier release.
