# 20.44: a host disowns the folder that it last ran on

**Found by** the simulation, on seeds 27013112 and 27013422 of 41716b6.

**How it showed.** One of a host's two folders had lost both labels, and the other gave errors. The host gave the first a new id, and was in sync there.
At its next start the other's label did not list that id, so it gave the folder up, and a database stayed down.

**Cause.** `Volumes::CallRoll` takes a label that it can't read for one that lists no folder.

**Fix.** The host declines a folder with no label while no label can be read and one folder has failed, unless the catalog shows that it had at most one folder. It then has no folder, and exits, as it would have done without that one had it read the other's label.

The second option below came first, and failed twice where the catalog was lost. A log in the unlabelled folder was then taken to show that the host is not new (22.64), but a bare mount point has none.
The first option's drawback is small, since a host that starts without one of its folders takes no new replicas anyway.

| option | drawback |
| --- | --- |
| Decline a folder with no label while no label can be read and one folder has failed | A new host with one dead disk could not start |
| The same, only if the catalog's `Folders` has several for this host | A lost catalog shows nothing |
| At the next start, accept the folder if the catalog says that the host last ran on it | `Volumes::Open` must work without the catalog |

**Cost.** A host whose one disk is dead and whose other is blank needs the dead one left out of `dir`, and says so. That holds for a new host too.

**Tests.** `Folders.OneWithNoLabelIsNotTakenWhileTheOthersCannotBeRead`, `NorIfTheCatalogIsLost` and `NorABlankOneIfTheCatalogIsLost`.
