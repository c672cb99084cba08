# 23.81: after a rebuild of the catalog, an old clone took over

**Found by** a test of the fixes for only replicas and clocks, on real processes, by a model that had not written them.

**How it showed.** The catalog was lost and rebuilt after the original's last write. A clone then served the old value.

**Cause.** The host remembered having noted its logs' ends, and did not note them again.

**Fix.** It forgets that whenever it lists the catalog again, which costs one write.

**Test.** `AnOldClone.OrOneThatHasOutlastedItsCatalog`. The simulation clones no lone replica's machine.
