# 20.41: a worker of 0.3 made a lost catalog look unmigrated

**Found by** a test of what the code assumes of earlier releases, by a model that had not written it.

**How it showed.** etcd was lost during a rolling upgrade of a cluster that began with 0.2. A worker of 0.3 restarted, and every command then asked for `upgrade --offline`, `catalog rebuild` too.

**Cause.** That worker stores the format that its cluster began with, and `CheckNotOld` believed it.

**Fix.** An old format counts only if the catalog is [whole](20.28-one-gate-for-a-lost-catalog.md), or lists a host, which stores its folder's format. Otherwise the catalog is treated as the empty one that it was.
Old folders are kept out of that by a rule of their own. Nothing else was tried, and it costs nothing at a live format.

**Test.** `CatalogLossTest.AWorkerDoesNotMakeItLookUnmigrated`. The simulation runs no earlier release.
