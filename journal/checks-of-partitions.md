# Checks of partitions

A second reader looked for ways to break [partitions](../docs/partitions.md) and splits, and tried them on real processes.

## What broke

Each fault lies where a split meets a command, or a replica, that knew the database from before it.

| bug | what happened | now |
| --- | --- | --- |
| 16.120 | `db drop` found an ordinary database, which was split while the command asked. It erased the first partition, and signed a receipt for the whole with nine files left. | It goes by the record as it was dropped. |
| 16.121 | A clone that got no data, since its source was split, was called "a whole copy" when it was run again. | The repeat drops it and begins anew. One that has its data is kept. |
| 16.122 | A `SCAN` that alternated between hosts lost its cursor in 3 series of splits out of 8, as balancing moved the first partition's primary. | The cursor is fetched from the host that drew it. |
| 16.123 | `db purge --archive` took 38 to 64 s for a few idle partitions, and made ten marks a second meanwhile. The store was clean, but each primary had swept before the mark that let its old snapshot go, and went on reporting that. | A primary that is erasing sweeps again after a mark. In the simulation, 123 s fell to under 5. |
| 16.124 | A follower missed a split, and `db accept-loss` later chose it. It never hid or dropped the child's keys: `DBSIZE` gave 152 for 100, and a purge succeeded with deleted values in live files. | It sees the split in its record, hides those slots and lets go of them. Checked again on real processes, also after an earlier split. |
| 16.125 | If the child's disks were lost too, `db accept-loss` offered only to start it empty, though that follower had all of its keys. | [The split is reopened](bugs/16.125-a-follower-that-missed-a-split.md). |
| 16.126, also 16.51 | A drop between two splits of a series stopped the controller's host with a failed check. Earlier tests dropped during a single split. | The controller looks again before it begins one. |
| 16.127 | `catalog rebuild --accept-loss` put back the ordinary record of a follower that had missed the first split. The child stayed on three hosts, and neither `db purge` nor `db drop` reached or named it. | The controller gives that record its partitions back. Checked again on real processes. |

The tests are `OvertakenBySplitTest` and `ArchivedPartitions.AreErasedAsSoonAsTheyHaveALaterMark`. Those of 16.120, 16.121, 16.123 and 16.126 each failed before its fix.

## What held

| tried | how much |
| --- | --- |
| Random commands with hash tags, blocks and scripts, against redis-server, from an ordinary database to 12 partitions under open connections. Then a clone, a `--from`, a restore and an export, each compared key by key | 4 databases, 6 clients each |
| `WATCH` counters, blocked pops and stream reads, messages from blocks and scripts, `SCAN`, `RANGE`, `DBSIZE`, `DELRANGE` and `FLUSHDB` during splits | 12 databases, 8 splits each |
| Clones, `--from`, repeated backups, restores and exports during those splits. Each had a whole prefix of a chain of writes, and its renamed large hashes after a purge | 9 of those |
| A search of the disks for values that were deleted or expired before or after a split, once a purge had succeeded; also with a follower away, wiped, or killed in the split | 16 databases |
| That search whenever `purged_through` rose, with `auto`, a family's TTL and large hashes | 90 s, 16 partitions |
| Counters, in a split that met a lost catalog, a kill of every node, a paused etcd, or a paused or wiped primary | 42 splits |
| A move, a drain, a host that stayed away, and two replicas, in a split; a disk from before it | once or more each |
| Damage to a file that the halves share, on one host or all, and `db salvage` | no old value came back |
| 48,000 values of 7 KB, overwritten flat out through two splits | every reply was right |
| From 1 partition to 1,024, and then a backup, a purge and a restore | the split took under 2 minutes |
| 40 commands across slots, another tenant's cursor, replies of 3 MB in a pipeline, and a new family, TTL or password in a split | |
| A dropped partition on a host that is down, once the name is used again | purges wait for it |
| Five commands at once beside a first split: clones, backups, exports, purges, drops and more splits | 75 databases |

A tenant with all of its 7 MB under one tag, and a quota of 10 MiB, was refused writes for about 2 s once its partitions had been rewritten, until the shares caught up.

Two failures were seen once each, and their messages were not kept: a `KEYS` just after all hosts had restarted, and a `db verify` among those five commands.

Not tried: full disks, hosts with several folders, wrong clocks, cut links, and cluster clients in a split.

## A sweep of 2,000 seeds

Of 9000000 to 9001999, one crashed: 9000820 (bug 16.102). The task that seeds a child held its own replica, and so outlived its host. It no longer does, and that seed is now a test.
