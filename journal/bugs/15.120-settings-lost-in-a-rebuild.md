# 15.120: a rebuild lost the cluster's settings, and so turned the archive off

**Found by** seed 7001889 at `3142f9e`. The race is older than the archive, but nothing in the simulation had checked a setting after a rebuild.

**Cause.** `catalog rebuild` asks the hosts twice: for the directory, and then for their replicas. Hosts that came back in between counted as heard, and the default settings were put back.

**Fix.** It asks again until every host that answered the second question had answered the first, and fails after four tries.

**Test.** `RebuildTest.SettingsArePutBackThoughTheHostsReturnOnlyOnceItHasBegun`.
