# 25.32: a split divided a tenant's limits by slots

**Found by** a test of splits by a model that had not written them.

**How it showed.** After a split into 8, a tenant with one hot key, at half of its `--max-ops`, had 74% of its commands refused. With `--max-bytes 20MiB`, writes were refused at 7 MB until the controller's next round, which can be 10 minutes away.

**The rule.** A partition refuses only after it has asked for more. It asks the first partition's primary, and a request waits for the answer only if it would otherwise be refused. See `host/routing/limit_shares.h`.

| limit | the answer | kept in |
| --- | --- | --- |
| operations | a rate for 2 s. Each busy partition says twice a second what it wants, and every 0.1 s while requests wait. Small demands are met, and large ones are cut to one level | memory. Without an answer, the share by slots holds |
| bytes | new shares, by the controller's own rule, from what each primary holds now, with its unflushed writes | the records, as before |

| option, by reasoning | why not |
| --- | --- |
| The controller rewrites the shares of operations in the records | A tenant whose hot key moves would have etcd rewrite up to 1,024 records each time |
| Each partition may burst by the whole limit while it asks | With many partitions, a flood begins with many times the limit |
| One bucket of operations at the first partition | A round trip for each batch, and no service without that host |
| Leases for bytes too | Stored bytes don't lapse. The others would keep their old room, and the whole could reach twice its limit |

**The cost.** A partition that has been idle starts with its share by slots, and a share that is cut holds until its next renewal. So the whole can exceed its limit for up to half a second. A full database has its partitions measured every 5 s while it is written. It also let a flood get further past `--max-bytes`, until [27.80](27.80-a-flood-from-slot-to-slot.md).

**The tests.** `PartitionLimits.*` and `Demands.*`.
