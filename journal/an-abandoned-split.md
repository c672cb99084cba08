# An abandoned split

A child's id is a hash of its database's id and its number, so that routers and commands can find it without a list. So when a rebuild does without the only hosts that know of a child, the next child of that number has the same id. [Three bugs](bugs/31.44-the-child-of-an-abandoned-split.md) came of that.

**The rule.** The slots decide. If an earlier partition is serving the slots of a child that the catalog lacks, and the map gives that child none, it is void. A new child of its number replaces it, by overruling it. Only a rebuild that hears the child's hosts can tell, so a rebuilt database does not split while any host is unheard.

| option | why not |
| --- | --- |
| Give each child a random id | A new format, and every router would need the list. It would not stop the old child from being put back |
| Give the old child a tombstone | A record is never replaced, so the database could never get that partition |
| Overrule whatever silent hosts may have | Built first, so that a host which is gone for good would hold up no split. It erased keys: see below |
| Put an unborn child back, and let the split go on | Its passwords and settings are from before the loss, and an ordinary database counts no editions that would correct them |
| Let the host drop the links by itself | It mends only the claim, and only for a child that never began |
| Raise only the new child's version | An old child that had begun has a log with the same epochs |

**A wrong guess.** That every child which a rebuild with `--accept-loss` had missed is void. If the parent had no primary until the hosts returned, it takes their log, with the cession, and the child alone has those keys. That child is put back, and until then `db set --partitions` refuses. If the parent is not serving, nobody can tell which it is, and the child stays frozen.

**What the first form broke.** A test by a model that had not written it found these. 0.6 had only 31.190 and 31.191.

| id | how it showed | fix |
| --- | --- | --- |
| 31.193, 31.194, 31.195 | A new child overruled one that alone had its keys, after `db set --partitions` or by the controller's own repeat. Up to 75 of 300 keys were erased. | No split while a host is unheard. Going on without overruling, as 0.6 does, was tried: the new child took other slots, and keys stayed unreadable. |
| 31.190 | After a second loss of the catalog, a rebuild put the abandoned child back. | A parent that was overruled counts, though the catalog lacks it. |
| 31.192 | `db show` said `serving` while a third of the keys could not be read. | A child is passed over only if its parent serves all of its slots. It has no test of its own. |

The tests are `AbandonedSplitTest.TheControllerOverrulesNoChildOfAHostThatIsUnheard` and `SoDoesOneAfterTheCatalogIsLostAgain`.

**The cost.** After `catalog rebuild --accept-loss`, splits wait until a rebuild has heard those hosts, or `host remove --wiped`. So do slots that a parent had ceded to a child which only those hosts knew.

**What is left.** [31.191](bugs/31.191-slots-ceded-to-a-child-that-never-began.md) was fixed later.
By reading, a child can also be stuck if the catalog is lost after its parent has let go, and before any host has stored that it began.
