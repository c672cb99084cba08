# 16.52: a rebuild lost the settings that the hosts could not read at their start

**Found by** the simulation, on a branch that was not released and whose checks depended on a setting. Nothing else in it checks one after a rebuild.

**How it showed.** etcd was emptied, the power failed, and every host's reads failed for four seconds as it started. The rebuild succeeded with the default settings. A disk that took over a second would have done the same.

**Cause.** A host took a copy of the directory that it could not read for an absent one, and then overwrote it.

**Fix.** It goes on trying, and neither overwrites the copy nor answers for it, until it has read it or the catalog is [whole](20.28-one-gate-for-a-lost-catalog.md). It then takes the settings, drains and removals from it.
A rebuild counts such a host as unheard, and is refused if there is no other. `--accept-loss` lists what it gives up, and goes on.

| option | why not |
| --- | --- |
| wait for the read before starting | A stalled disk must not keep a host from its peers |
| try for a minute | After it the only copy is overwritten all the same |
| refuse any rebuild beside such a host | One damaged file would keep every database frozen |

**Cost.** After a loss, a damaged copy needs `--accept-loss` before databases can be created.

**Tests.** `CatalogLossTest.OrThoughNoHostCouldReadItsCopyForAWhile`, `OrTheOnlyHostThatHadThemCouldNot` and `DamagedCopiesAreGivenUpOnlyByConsent`.

## The first cure, in the growth work

There the lost settings also turned the archive off, so nothing erased it and no receipt named it (seed 8302627). That cure tried to read the copy for a minute, and then overwrote it.
The mistake was to think that the choice lay between that and blocking for ever: the operator can decide. Its second cure refused the whole rebuild, and the one above replaced it in [the merge](../merging-the-growth-work.md).
The tests with the archive on are `ArchivedSecret.*`.
