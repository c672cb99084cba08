# 11.83: a rebuild that stalled through a second loss of the catalog brought back a dropped database

**Found by** a tester of the operator's tools, as a gap in the fix of [10.45](10.45-a-rebuild-that-had-stalled.md).

**How it showed.** One rebuild was stopped midway, and another finished. A database was dropped, etcd lost its data again, and a third rebuild ran. The first then went on, and the database served its old data.

**Cause.** Only the database's tombstone stood in its way, and that went with the catalog. Nothing tied a plan to the catalog that it was made for.

**Fix.** Before it plans, a rebuild reads `neap/life`, or draws it. Each record is put back only if that key is still the same.

A tester of the fix found that such a rebuild could still release the new catalog's reserved names, so that a live database's name went to an empty one. Those swaps now have the same condition.

**Rejected.** A process notices that etcd was replaced by its cluster id or its revision. But the id may be the same, and a command that has just begun has seen only low revisions.

**Test.** `StalledRebuildTest`.

**Cost.** One key, which earlier releases ignore, and one more comparison for each record.

**Limit.** A snapshot of etcd that was taken after the stalled rebuild began has the same key. To go back to one is noticed only by the revision.
