# 20.30: a rebuild undid a confirmed `host remove`

**Found by** a test of the runbook's steps, by a model that had not written them.

**How it showed.** `host remove --wiped` exited 0 on an empty etcd. After the rebuild the host was listed again.

**Cause.** An empty catalog numbers a change from 1, below the versions that the hosts recall. Only a rebuild's mark lifts it past them.

**Fix.** [The gate](20.28-one-gate-for-a-lost-catalog.md) refuses removals, drains and undrains until a rebuild has finished, which may be a partial one.
Numbering the change past what the hosts recall would have missed the silent ones.

**Cost.** A host that went with etcd takes three commands, not two: rebuild, remove, and rebuild again.

**Tests.** `CatalogLossTest.NoOrderAboutAHostIsTakenThatARebuildWouldUndo` and `NorIfNoHostIsThereToTellOfTheLoss`. The simulation does not check that a removal lasts.
