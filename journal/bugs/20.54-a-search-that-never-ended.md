# 20.54: a tenant that kept making large collections was never purged

**Found by** a test of purging under load, by a model that had not written it.

**How it showed.** 24 clients made lists of 1.6 KB, in pipelines, beside an idle pool. A field that had been deleted from another hash stayed on disk until they stopped.

**Cause.** A rewrite of members begins with the search for orphans, which stepped from id to id until it found no more. Ids grow with the time, and neither the last slice nor the memtable has an end.
The search also gave up the loop after every 16 ids, while the tenant made hundreds in each turn. The mending that follows a salvage stepped through the ids in the same way.

**Fix.** All three use `IdWalk`. After 64 steps it bisects for the greatest id that has a member, and ends there. It cuts off only ranges that it has seen to be empty since the search began,
so all that it leaves out is newer than the time that the rewrite purges through. What is deleted is judged as before. The search now rests only when its meter says so, about every half millisecond.

| another end | why not |
| --- | --- |
| The greatest key of the slice's files | The hidden family has other keys after the members, so there would again be no end. |
| The id that the clock would give now | A restored database may have later ones, whose orphans would stay under a claim that they had gone. |

**Why it was missed.** Computing takes no time in the simulation, so no simulated client gets a request in between two steps of the search.

**Tests.** `SearchForOrphans.DoesNotRunAfterNewCollections`, and `IdWalk.*`, which checks random walks against a model.

**Cost.** Up to 64 more looks in a walk that has taken 64 already.
