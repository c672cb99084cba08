# 20.31: a step of a rotation was taken while the catalog was lost

**Found by** a test of the runbook's steps, by a model that had not written them.

**How it showed.** Step 2 exited 0 though no host had step 1. The operator's commands, `catalog rebuild` too, then reached no host.

**Cause.** The check asked the nodes that the catalog listed, and an empty one lists none.

**Fix.** It also asks those of `cluster.json`, and those that the hosts recall. One that the catalog lacks is excused, as never having run, only if the catalog [was never lost](20.28-one-gate-for-a-lost-catalog.md).
Refusing every step while the catalog is lost would have left a rebuild that missed some nodes uncovered.

**Cost.** After a loss, a node that is listed and has never run must be started or removed first.

**Test.** `test_no_step_comes_too_soon_while_the_catalog_is_lost`. The simulation has no credentials.
