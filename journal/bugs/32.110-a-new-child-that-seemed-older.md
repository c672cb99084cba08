# 32.110: a split's new child seemed older than an abandoned one

Found by the simulation, in 1 of 1,180 seeds with shards. It needs none.

**How it showed.** The catalog was lost several times during a split. One rebuild put the child back, and a later one left it out, so the controller began it again. Two hosts that had restarted then took the catalog for one that had gone back.
They changed no record any more, so none of their databases could move.

**The cause.** A new child has the old one's id, and outranks it by a version that is the time in milliseconds. But each rebuild adds a million to a version, which is 17 minutes' worth.

**The fix.** The first partition's version is added, since every rebuild that raised the old child's raised that too.

**The test.** `AbandonedSplitTest.ANewChildIsNewerThanAnOldOneThatRebuildsHavePutBack`.

**The cost.** None that is known.
