# 10.22: a start waits for a stuck disk, and so do the replicas on the others (open)

**Found by** a review of [the grace](8.99-seeds-of-the-last-sweep.md) that the simulation gives a host that has restarted.

**How it shows.** A host has two folders, and starts while one's disk is stuck. It waits 10 s for that folder's label, or a minute for its log if the label could be read. Only then do the replicas in the other folder take part.
Their databases serve from their other hosts meanwhile, unless they have one replica. What falls due in that time is purged within 2 s of its end, and nothing claims it sooner. But a stuck disk is promised to affect only the replicas on it.

**Cause.** Each folder is opened or given up before any replica takes part, and one that is given up stays so until the next start. The folders' labels vouch for each other, and a database may lie in two of them,
so a replica can't be trusted while another folder may yet turn out to have a later one.

**Tried.** A limit of 3 s, which is when a running host calls a read stuck. The other folder then takes part within the allowed lateness. But a disk that takes 8 s to spin up is given up, and with it every replica that it has,
until an operator restarts the host. After a power loss that could befall a whole fleet, which is far worse than the wait. `Folders.OneThatIsSlowToSpinUpIsNotGivenUp` now guards against that.

**Narrowed.** The minute was really 80 s, and 20 s more for each further disk that was stuck. Each folder in turn first had 20 s in which to make room, and the minute began afterwards.
They now make room side by side, and the minute counts from when the disk stuck. The test is `Folders.ThoseThatStickAfterTheirLabelsHoldUpTheOtherForAMinuteInAll`.

**Tried again.** Going on after 3 s, and starting again once the late disk answers, as [a mended folder](5.5-folder-given-up-for-good.md) has it do. It was built, and the expected failure passed. In the simulation:

| the disk is stuck for (s) | the sound folder takes part after (s): today, tried | both do: today, tried | restarts |
| --- | --- | --- | --- |
| 4 | 4.1, 3.1 | 4.1, 9.6 | 1 |
| 8 | 8.1, 3.1 | 8.1, 12.6 | 1 |
| 300 | 10.1, 3.1 | | 0 |

The restart closes the connections of the sound folder's tenants, so the slow disk still affects them. After a power loss that would befall every host with a disk that is slow to spin up, within the 20 s in which the fleet must serve.
And a sound folder whose log opens slowly was given up, which failed `Folders.OneWhoseLogTakesOverAMinuteToOpenIsNotGivenUp`. So it was not kept.

**What would fix it.** Letting a folder join a host that is already running, and settling then which of two replicas counts. A start tells the catalog of all its folders at once, and that is what keeps an old disk from being believed.
A folder that joins later would need a start of its own. That has not been attempted.

**Test.** `Folders.OneThatIsStuckAtTheStartShouldNotHoldUpTheOther` is expected to fail. The siege's 2 s of grace, which count from the end of that wait, stand for this bug.
