# 20.29: a rebuild undid a confirmed `cluster set`

**Found by** a test of the runbook's steps, by a model that had not written them.

**How it showed.** Only a host that had been added later had stored the change. The rebuild ran from an older `cluster.json` with every host up, and put back the earlier settings.

**Cause.** `RecallDirectory` asked only the hosts that it began with. The survey that followed reached the others, so they counted as heard.

**Fix.** It asks each host that it learns of, and asks again one that turns out to have another address. Apart from that, a host [counts as heard](15.120-settings-lost-in-a-rebuild.md) only if it has answered this question.
Nothing else was tried. It costs a round of calls if there are such hosts.

**Test.** `CatalogLossTest.ARebuildAsksTheHostsThatItsClusterFileLacksOrHasElsewhere`. The simulation's operator knows every host from the start.
