# 11.80: a rebuild undid a drop that had succeeded

**Found by** a tester of the operator's tools.

**How it showed.** A database was dropped after `accept-loss` had overruled two of its hosts, or after all three had been removed. Then etcd lost its data, and those hosts came back unwiped.
A plain `catalog rebuild` put the database back with no warning, and its old password read its old data.

**Cause.** The only trace of a drop was an absence: a host in the record's in-sync set no longer had it ([1.8](1.8-undone-changes.md)). The hosts that came back had a record in which only they were in sync.
The simulated trial never loses the catalog while a host that missed a change is away.

**Fix.** Such a drop is noted in the directory, which every host keeps on its disk, and the command succeeds only once a host has stored the note (`admin/missed_drops.h`). A rebuild leaves out any record from before the note.
The operator then erases that with `db drop --set-aside`, as after any other drop that some hosts missed.

A tester of the fix found that a database which was then revived could stay behind the note, and be set aside by the next rebuild. Its version now passes the note's.

**Tests.** `NotedDropTest` in `tests/admin/rebuild_test.cc`.

**Cost.** For each such drop, a small key that stays in the directory, and a wait for one host's sync. Other drops cost nothing more. The key holds a `Node`, so no format changes.

**Limits.** It needs format 3, since hosts recall no removed nodes before that. And one of the hosts that were up at the drop, or that have heard of it since, must answer the rebuild.

| rejected | why |
| --- | --- |
| erasing the record's replicas on the note's word | An earlier rebuild that did not see the note may have put the database back, and it may have been written since |
| a list in the cluster's settings | A rebuild takes only the latest settings, and no setting can be changed while it waits for a host |
