# An abandoned split

A child's id is a hash of its database's id and its number, so that routers and commands can find it without a list. So when a rebuild does without the only hosts that know of a child, the next child of that number has the same id. [Three bugs](bugs/31.44-the-child-of-an-abandoned-split.md) came of that.

**The rule.** The slots decide. If an earlier partition is serving the slots of a child that the catalog lacks, and the map gives that child none, it is void. A new child of its number replaces it, by overruling it.

| option | why not |
| --- | --- |
| Give each child a random id | A new format, and every router would need the list. It would not stop the old child from being put back |
| Give the old child a tombstone | A record is never replaced, so the database could never get that partition |
| Refuse to split while a host is unheard | The host may be gone for good, and its parent may have ceded slots that only a new child can take |
| Put an unborn child back, and let the split go on | Its passwords and settings are from before the loss, and an ordinary database counts no editions that would correct them |
| Let the host drop the links by itself | It mends only the claim, and only for a child that never began |
| Raise only the new child's version | An old child that had begun has a log with the same epochs |

**A wrong guess.** That every child which a rebuild with `--accept-loss` had missed is void. If the parent had no primary until the hosts returned, it takes their log, with the cession, and the child alone has those keys. That child is put back, and until then `db set --partitions` refuses. If the parent is not serving, nobody can tell which it is, and the child stays frozen.

**What is left.** The controller can't see strays. If it repeats a split by itself, over a child that alone has its keys, the new child gets no slots. The old replicas keep their logs, since no better copy exists, and by reading `db accept-loss` then lets one lead.
