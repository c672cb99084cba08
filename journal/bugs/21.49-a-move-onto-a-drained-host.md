# 21.49: a move or a creation landed on a host that was drained meanwhile

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** `db move` waited for a host to restart, and that host was drained meanwhile. The tenant's files were copied to it all the same, until the controller moved them off.

**Cause.** Both commands read the drains before they waited.

**Fix.** They read them after the wait, as they write the record. A drain that begins within that one write is still left to the controller.

**Why it was missed.** The simulation checks where replicas end up, and this healed by itself.

**Tests.** `CrossingTest.AMoveDoesNotLandOnAHostThatWasDrainedWhileItWaited`, and `NorDoesANewDatabase`.

**Cost.** One pass over the hosts for each new database.
