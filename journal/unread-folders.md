# Folders that nobody has read

**The problem.** A signed receipt said "every copy" while a search of the disks found the value, in three ways.

| bug | where the value lay |
| --- | --- |
| 12.8 | in the original of a folder whose host had moved to a copy. Both have one id, so the roll call missed nothing |
| 9.20 | in a folder that had erased the replica, had gone back in time, and could not be read |
| 4.1 | the same, on a host that did not answer |

Each time the record had let go of a folder, and nothing was left to ask about. The pages of [9.20](bugs/9.20-old-disk-that-cannot-be-used.md) and
[4.1](bugs/4.1-old-disks.md) had called that beyond a fix, since to wait for such a folder would let one dead disk hold up every purge. That was the wrong guess: a purge need only name it.

**The rule.** A record remembers each folder that has held it, by id and place. A purge names those that their hosts have not read in their present starts.

- A replica that withdraws notes its folder in the same swap (`purge/former_holders.h`).
- Each host keeps a history of its folders in one key (`catalog/folder_history.h`). Giving a folder up, or removing a host, changes that key and no tombstone.
- A host that starts on a copy lists the original as a former folder, under a hash of its id and place. So `doctor`, `accept-loss` and `--give-up-folder` needed nothing new, and it works at format 3.
- A list that may be incomplete is absent, and then stands for every folder. That covers records of format 3, rebuilds and overflow with one branch.
- A purge also goes by the lists of erased clones and of earlier databases of its name.

| option | why not |
| --- | --- |
| remember nothing, and ask every host | One host that is down would spoil every receipt in the fleet. It is the fallback |
| put former holders in `removed` | The tombstone of every dropped database would linger in `purges`, and be watched by the controller |
| remember only hosts | A bare mount point that stood in for a minute would be named for all that ever left its host |
| name an original for databases created before the copy | It rests on clocks, and names it for those that came to the host later |
| drop the oldest entry when a list is full | It forgets, which is the bug |
| give a copy a new id in its label | Two starts of one host know each other by that id |

**Cost,** by counting; not timed. No further write for a move or a drop. An entry is about 12 bytes and the host's name, so a tombstone grows by about 55 bytes, and a record by
at most 300: 16 MB for 300,000 tombstones. A start reads one more key. A start on a copy lists the catalog, and makes one swap for each replica. A purge lists one key for each host,
and makes two calls to each former holder, or to every host if its record remembers nothing.

**What it names needlessly.** An original that `mv` has removed, and a disk that has only moved to another machine. Nothing tells those from a copy.

**What it can't know.** A copy on which no host has ever started, like any snapshot. The original of a copy that a host moved to under version 0.3. For a record of format 3, a folder that had erased it, and that its host left, or was removed with, before the upgrade.

**`purged_through`** [counts an original](bugs/12.8-the-original-of-a-copied-folder.md). For 4.1 and 9.20 no fix seemed possible, by the argument below, until the figure [was allowed to be unknown](proved-or-unknown.md).
Take a database that has left a folder, and whose figure has since passed a delete. In one history that folder's disk, or its host, then dies. In the other the disk first goes back to before the move, and then dies in the same way.
Nobody reads it in either, so every node sees the same and gives the same figure. The first history must keep it, since the figure survives a failover and a failed disk affects only the replicas on it. In the second it is false.
It was false from the moment that the disk went back, which no node can see even if the host has only just stopped.

**Tests.** `tests/admin/unread_test.cc` and `tests/purge/former_holders_test.cc`. The simulation missed these because it excused a disk that had gone back until its host had started.
It now excuses none from a purge that names no folder (`Markers::CheckEveryCopy`). That is a weak net: with the fix taken out, 201 seeds still passed. It needs a move, a disk
that goes back and a purge to coincide. The tests above do fail then.
