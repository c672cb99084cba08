# 29.1: Two replicas stop when every other host does without a folder (open)

**Found by** seed 29000324 on bba654b7.

Of three hosts, one started while one of its two disks failed, and another started with an emptied disk. A database with two replicas had a copy on that emptied disk. Its third host had long had both disks back, but took no replica, so the database waited for an operator. Nothing was lost.

A host that could not open a folder says that it has no room: the folder may hold an old copy, and a host must not have two. It tries the folder again only when it restarts. This is the kind of 11.14, where the other host is being drained.

| not built | why |
| --- | --- |
| Take replicas that the folder can't hold, by the catalog's list of holders | The seed's host was a holder of that database |
| Exit once the folder can be read, and be restarted | A disk that comes and goes would restart the host again and again, and `neap up` restarts nothing |
| Open the folder while the host runs | The right fix. Logs, shards and the roll call all assume that the folders are known at the start |

The simulation's check is unchanged, so other seeds can fail in this way. `Folders.NorWhileThatHostDoesWithoutAFolderThatWorksAgain` is its expected failure, and shows that a restart ends it.
