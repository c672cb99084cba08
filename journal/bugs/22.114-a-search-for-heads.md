# 22.114: after a salvage, the search for a collection's head ran after new keys

**Found by** reading the fix for [20.54](20.54-a-search-that-never-ended.md), by a model that had not written it. It was shown on simulated machines only.

**How it showed.** A tenant added keys in order, faster than the search read them. The search never reached the head behind them, and the rewrite of members that waited for it never began.

**Cause.** `Orphans::FindHeads` scanned the live database.

**Fix.** It needs only heads that stand still throughout. So it copies the memtable once, and takes each slice's runs once. An end by bisection, as in `IdWalk`, lost: here the keys may grow in the middle.

**Cost.** While it runs it keeps two memtables outside the host's budget, as a count does, and one slice's files. It runs only after a salvage has taken a collection's first entry.

**Why it was missed.** The simulation's salvages give up nothing.

**Test.** `SearchForOrphans.DoesNotRunAfterNewKeysForAHead`.
