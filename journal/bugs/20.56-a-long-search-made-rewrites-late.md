# 20.56: a database of very many collections was late in every interval

**Found by** a test of purging under load, by a model that had not written it.

**How it showed.** 1.2 million lists, at an interval of 12 s, beside a busy tenant. An overwritten hash stayed on disk past its bound of 17.6 s.

**Cause.** Slices are cut so that a job fits well within the lateness that is allowed. A job was timed only in the pool, without the search for orphans that comes first.

**Fix.** The search of a slice counts as a part of its job. Such slices are then cut smaller, and until then are begun early.
More slices would each have searched all unflushed members again, so rewrites that wait together now share one search of those. It begins after the last of them has asked.

**Also tried.** The quicker search of 20.54 alone left a value on disk for 20.8 s.

**Why it was missed.** Computing takes no time in the simulation. The test makes the search slow with a slow disk.

**Test.** `SearchForOrphans.IsKeptShortEnoughForTheDeadline`.

**Cost.** Such a database has more and smaller files, in all of its families.

**What is left.** Each large collection takes about 4.5 µs of its host's loop in each interval. So a host can't keep up with more than some 100,000 of them for each second of the interval, if half of its time goes to its tenants.
