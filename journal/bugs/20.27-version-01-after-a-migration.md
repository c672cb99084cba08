# 20.27: version 0.1 still ran a cluster that had been migrated

**Found by** a test of what the code assumes of earlier releases, by a model that had not written it.

**How it showed.** 0.1 was started by mistake after `upgrade --offline`, and before this version. It created a database and backed it up. A later purge said "every copy".

**Cause.** 0.1 reads no format, and the migration changed nothing that it does read. It notes no backups, and its database was dated after the upgrade.

**Fix.** The migration gives each node's entry a version, a field that 0.1 can't read. Its nodes can then neither register nor find each other, and its commands see no host to put a database on.

| option | why not |
| --- | --- |
| store a record that it can't read under the id that its commands probe | Every later version would list that record |
| make `cluster.json` unreadable to it | The migration reaches only one machine's copy |

**Cost.** One write for each node, once.

**What remains.** Its nodes log that the catalog is from a later version, but don't exit, so its `neap up` fails only at its time limit.
If the catalog was lost as well, it has no entries to change. Only the hosts' first start with this version then shuts 0.1 out, by [their logs](1.17-old-release-on-new-data.md).

**Test.** `test_version_01_cannot_run_a_cluster_that_has_been_migrated`, with the real 0.1. The simulation runs no earlier release.
