# 31.230, 32.1: a site's restore left out writes that the store had whole

**Found by** a test of the fix of 31.162, by a model that had not written it. 32.1 was found by reading.

**How it showed.** One of two partitions had a damaged newest snapshot, a sound older one and a whole log. `archive restore --accept-loss` gave 310 of 810 keys.
With or without partitions, it also stopped before a sound snapshot of which a file was damaged (32.1).

**Cause.** Only the search by time went past a damaged snapshot. A mark is followed by position. And a damaged file is found only when the route is read back, which did not tell the search.

**Fix.** Both searches do without a snapshot that is damaged, or that the reading has found unusable. A store that fails during such a search is an error, and no reason to settle for an earlier moment.
A rewind does not take such a route as proof that it can be undone, since the older snapshot leaves the window sooner. It has the present uploaded again.

**Tests.** `HarmedArchiveOfALostSite`.

**Cost.** Such a restore reads the older snapshot, and replays a longer log. If one that went past a damaged file is cut off, the next run meets that file and drops the copy, and a third begins again.
