# 31.191: slots that were ceded to a child that never began

**Found by** a test of splits beside a rebuild, by a model that had not written them.

**How it showed.** etcd died between a parent's cession and its child's first commit, and a rebuild did without both hosts that knew. After they had returned, a split into another number left 102 of 300 keys unreadable for good.
Once splits had to wait for a rebuild that hears those hosts, that rebuild left the child out, and advised dropping it.

**Cause.** The third host had never heard of the child, which is excused only if the parent's record has the child's slots. But the parent had been put back as an ordinary database, whose record lists none.

**Fix.** An ordinary parent has every slot. So [the slots decide](../an-abandoned-split.md) for such a child as for any other: it is void if the parent serves them, is put back if the parent has ceded them, and stays frozen while the parent is not serving. No split is accepted beside it.

**Tests.** `CededTest`.

**What is left,** by reading. Two hosts know of a child before the cession. If both lose their disks, with the catalog, and the third has the cession but not the child's record, only a split into the same number fits it.
