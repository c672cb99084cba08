# 9.41: the search for dead space kept old files past their deadline

**How it showed.** A review of [6.12](6.12-scattered-writes.md) had its tests ask the disks, where they had asked only the manifest. On disks that take 12 to 24 ms, a primary kept files 8 to 13 s too long while its rewrites were on time.

**Cause.** The sampler chose up to 256 bytes, with their runs, and then looked them up one after another. It held all of those runs until the last was done.

**Fix.** It notes only how far through its slice each byte lies, and finds the runs when that byte's turn comes.

**Test.** `Crowded.NorOnSlowerDisks`.

**Cost.** A byte whose slice has been joined to another meanwhile counts as alive.
