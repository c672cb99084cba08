# 15.120: a rebuild lost the settings of hosts that returned while it ran

**Found by** the simulation, on a branch that was not released and whose checks depended on a setting. Nothing else in it checks one after a rebuild.

**Cause.** `catalog rebuild` asks the hosts twice: for the directory, and then for their replicas. Hosts that came back in between counted as heard, and the default settings were put back.

**Fix.** It asks again, up to three times in all. A host that has still answered only the second question counts as unheard, so no setting can change until a later rebuild has heard it.
Failing the whole rebuild instead would let one such host keep every database frozen.

**Cost.** Up to two more surveys, and only beside such a host.

**Test.** `CatalogLossTest.SettingsArePutBackThoughTheHostsReturnOnlyOnceItHasBegun`.
