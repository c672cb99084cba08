# 27.100: `purges` went by one partition's part of the archive

**Found by** the audit, whose P17 saw `last_proved` rise and fall under one name. Reading the report's code showed the rest.

A row of `purges` joined its partitions' hosts. But it took the archive's figures from just one of them: the partition that was worst off on the hosts, which in a sound cluster is the first.

| what was wrong | when |
| --- | --- |
| The state was `on time`, and `--late` left the row out, though `status` said that the archive was late and sent the operator there | The archive was late or unknown for any other partition |
| **`every_copy_through` claimed too much.** It passed the other partitions' figures, even unknown ones | The archive had objects of only that partition, as after a split |
| `every_copy_through` was always `null` | It had objects of several |
| Each partition had a row under the tenant's name | The database was dropped or rewound, and only the archive had it |

With or without partitions, `every_copy_through` also rested on one round of answers where the archive had the database, and not on [the proof](../proved-or-unknown.md).

**Fix.** Partitions that only the archive has are joined like any others. A row is late if any partition is. Its figure is the least of the proved one and of each partition's in the archive.

**Tests.** `ArchivedPartitionsReport.*`, on surveys that are made by hand. All four fail with the old rules put back. The false figure was not seen on real processes.
The simulation missed it because it checks `purge::Elsewhere`, which was right, and never prints this report. The audit now holds the report to the disks and to the archive (P21).
