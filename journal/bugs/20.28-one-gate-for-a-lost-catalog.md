# 20.28: `db set --all` succeeded on a lost catalog

**Found by** a test of the promises on real processes, by a model that had not written the code.

**How it showed.** With etcd empty, it said "Changed 0 databases" and exited 0. After a partial rebuild it left out the frozen ones without a word.

**Cause.** Each command decided for itself whether to believe the catalog, and this one never asked. [20.30](20.30-a-removal-before-the-rebuild.md), [20.31](20.31-a-rotation-with-nobody-to-ask.md) and [20.32](20.32-defaults-for-lost-settings.md) have the same root.

**Fix.** `catalog/wholeness` reads which of four states the catalog is in.

| state | how it shows | commands that need the catalog |
| --- | --- | --- |
| blank | no settings, database or mark of a rebuild | ask the hosts, and are refused if those have a replica, settings or a node that it lacks, or if [too few answer](21.90-a-blank-host-opened-the-gate.md) and some are not listed |
| rebuilding | every name is reserved, and there is no mark | are refused |
| partial | every name is reserved, with the mark | run, within the limits that they had |
| whole | otherwise | run |

`admin::CheckNotLost` is that gate. Every command passes it unless it is declared not to: those that only inspect, and the rebuild. The operations that the simulation calls directly pass it as well.
`db set --all` lists what a rebuild left out among its failures. It also took any `kNotFound` for a drop, so a loss while it ran went unreported; now only a tombstone counts.

| option | why not |
| --- | --- |
| compare the catalog's nodes with `cluster.json` | Nothing shows once all nodes have restarted, and a node that has never run looks like a loss |
| store a mark when a cluster is set up | Existing clusters lack it, and `neap init` has no etcd to store it in |
| ask the hosts every time | Each command would wait for the silent ones |

**Cost.** Two to four more reads of etcd for each pass through the gate, and a survey while the catalog is blank.

**Tests.** `tests/admin/catalog_loss_test.cc`, and `tests/e2e/test_lost_catalog.py`, which runs every command and fails for one that it does not know. The simulation's operator has no `db set --all`.
