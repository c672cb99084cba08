# 16.125: accepting loss discarded the only copy of a child's keys

A follower was away during a split, and the other two hosts were then lost. Its replica of the parent had every key. But `db accept-loss` started the child empty,
and the parent saw the split in its record and dropped the child's keys.

| option | verdict |
| --- | --- |
| Refuse | It loses nothing, but the database never serves again. |
| Undo the split: drop the child, and give its slots back | Maps, routers and the archive's marks all rest on a partition never getting slots back, and on numbers having no holes. |
| **Reopen the split** | Chosen. The child's record loses its in-sync set, and the parent's record gets the slots back before that leads. The ordinary steps then run again. No manifest gains a slot, and the map stays as it is. |

The command asks the survivor which slots it has at the end of its log, since the cession may lie past what it knows to be committed.
A child of a child is reopened too. If the one between them is safe elsewhere, it is split off the survivor directly.

One transaction can't hold the records of a thousand partitions, so the command may be cut off between them. A repeat goes on. If the other hosts have returned by then, the parent no longer has the keys,
and the child waits. Its old replicas are kept meanwhile, and a repeat lets the latest of those lead.

The controller used to take slots off a parent by its cached copy of the child's record. A stale one would now erase keys. So it reads the child afresh, and swaps the parent only if that has not changed since.

**What is refused.** Accepting loss in only one of the two partitions. And a survivor that stopped in the middle of a cession, if that child is safe and a child of its own is lost: a manifest gives keys only to the child that it names.

**Tests.** `MissedSplitTest.*`, and `LeftDuringSplitTest`, in which the follower leaves at many moments of three splits. The whole-cluster simulation missed it, since it never loses two disks.
