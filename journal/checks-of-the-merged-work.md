# Checks of the merged work

A model that had not written the [merged work](merging-the-growth-work.md) read it for ways to lose data, answer wrongly or claim a false purge, and tried those on real processes.
The scripts were made for this check, and are not in the project. The machine was shared, at a load of 50 to 130 on 32 cores, so no time was judged.

## What was found

| bug | how it showed | where two features met |
| --- | --- | --- |
| [27.120](bugs/27.120-the-archive-of-a-forgotten-database.md) | The only copy of a database was erased | the archive, and a rebuild of the catalog |
| [27.121](bugs/27.121-a-purge-that-forgot-a-rewind.md) | `purged_through` passed a value that a silent host still had | rewinds, and proofs |
| [27.126](bugs/27.121-a-purge-that-forgot-a-rewind.md#27126-it-forgot-the-deadlines-too) | `purges` called a late database on time | rewinds, and deadlines |
| [27.125](bugs/27.125-a-restore-across-a-salvage.md) | A restore was of no moment that ever was | the archive, and salvage |
| [27.127](bugs/27.127-a-range-from-a-negative-offset.md) | A live import from Valkey could differ, and not say so | |
| [27.122 to 27.124](bugs/27.121-a-purge-that-forgot-a-rewind.md#three-small-ones) | Too few replicas after a site's restore; no `last_proved` after a split; a needless new password | |

All are fixed, and no release had them. All but 27.127 were predicted from the code before they were run. No random fault found anything.
Four are of one kind: a rewind's copy has a new id, and a split's child a new record, so whatever goes by the record forgets the rest. Any new use of a record should ask what those two do to it.

## What held

| run | what it did | result |
| --- | --- | --- |
| chains | One tenant of every type, with patches and expiring fields, goes through random splits, clones, templates, backups, exports, imports, restores, rewinds and their undoing, changes of replicas, purges, power losses and rebuilds. Most meet a kill or a pause of a host, of etcd or of the command. Every key is compared with Valkey after each, and the disks are searched after each purge | held, in 2 runs of 400 s |
| erasures and lost sites | The same, with `--archive` on each purge and drop, and every object decrypted and searched. The store is copied in the middle of a split, a rewind or an erasure, and restored in a new cluster | held, in 3 runs of 300 s |
| upgrades | 0.3 and 0.4 are killed with a stale replica, a missed drop and a clone under way, and migrated by a command that is killed once. 0.5 is restarted and finished. A chain follows | held, once each |
| shards, before they were merged | Chains with 1 to 5 shards, drawn anew at each restart; the crowd; the import; the upgrade from 0.5 | held, in 7 runs |
| limits shared by demand | Counters past `--max-ops` in 8 partitions, through two failovers of the first | No count was lost or repeated. No 4 s took over 1.17 times the limit |
| blocked clients in a rewind | 55 on five hosts and three partitions | All were told or closed, and none took a job |
| a crowd | 1,800 clients on four hosts 3 ms apart, with syncs of 5 to 25 ms, through seven splits, marks, clones, restores, purges and changes of replicas, most of them beside a fault. They count, queue, append, read streams, and give up on pipelines to several partitions | held: 517,840 replies, and 3,885 requests cut off. 13 jobs went with pops whose outcome was unknown |
| a lagging import | Keys and fields end within seconds, and are saved, renamed and copied at the source while every host is frozen, killed, purged or rebuilt | held. Three keys differed, which Valkey had kept as empty hashes |
| before `upgrade --finish` | Each new operator's command, on a cluster from 0.5; a backup of format 6; a file with expiring fields | each was refused, but for plain imports and exports |
| accepting a loss | A restore of the writes that it gave up | a gap, whose error names the moment that has them |

Five more chains ended on keys that differed from Valkey's. In two, Neap had just taken an `LREM` of the least integer, which Valkey refuses. Three differed in sorted sets: one by 27.127's command, and two by a score of `0x10`, which Neap takes and Valkey refuses.
Commands with such odd arguments were then left out, and the stores that Valkey accepts were compared by themselves: see 27.127. One import did not begin, since its Valkey closed the connection.

## Tests without their fixes

Each fix in rows 5, 6 and 8 of the merge's page was taken out. Every test then failed, but for `DepartedClients.NorDoesOneInABlock...`, which passed even with no write holding any key.
Its block was its host's first write over a slow link. With an earlier write, as its siblings have, it fails without the fix.

**A closed client at two partitions** had no test. In an attempt, the second partition's pop had not waited for the clocks. By reading, that is right: a pop waits for one other machine's clock, and any follower's will do.
Partitions have different followers, so pausing those of one stops only that one. The attempt's code was not kept, so this is not proved of it.
`PartitionCrossing.AClosedClientsPops...` gives both the same hosts. Both pops then wait, and the second takes its element if only one write is told of the close.

## Limits that were seen, and left

- A flood that goes from slot to slot got 69 MiB into a quota of 20 MiB with 8 partitions, and 43 with none, since only files count against it. Before quotas were shared by demand it got 24. That has since been fixed, as [27.80](bugs/27.80-a-flood-from-slot-to-slot.md).
- After a loss of the catalog, a rewind from before it can't be undone. The manual now says so.
- By reading, `db set --replicas` that is killed between two partitions leaves the later ones as they were, until it is run again. The manual now says so.
- By reading, the `purged_through` of one partition covers only its own files. After a split its parent's may hold its keys too, so only the whole's figure answers for a key. A partition now has none ([27.82](bugs/27.80-a-flood-from-slot-to-slot.md#2782-a-partition-had-a-purged_through-of-its-own)).
