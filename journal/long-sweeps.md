# What tens of thousands of seeds found

CI runs 100 seeds. In 11,000 new ones 7 failed, and after those fixes 2 in the next 20,000. None lost data or gave a wrong answer.

| the check that failed | cause | fix |
| --- | --- | --- |
| drains left too few hosts | A drain was granted under one key, and marked under another. An `undrain` withdrew the grant of a drain that was still on its way. The first guess, a swap that found an old value come back, was wrong | the directory's edition guards the one swap, and the grants are gone |
| `host remove` made no progress | A ping that was under way when its host was removed counted that host as silent for ever. With one more down, "most hosts are silent" stopped all repair | ignore the answer |
| a cluster of two copies wanted three | etcd was emptied and every host restarted, so the settings fell back to the defaults. The manual had this as a caveat | a host keeps them in its copy of the directory |
| a late purge went unreported | Lateness used the earliest clock, which is right for claims and wrong for lateness. The one live host's was a year slow | lateness goes by the second latest clock, and two that disagree are a doubt |
| refused writes went unreported | A full disk had room for a third of a second between two files, and `status` asked just then | it stays low until it has room worth taking |
| `status` called an emptied catalog whole | Every host was down too, so none could contradict it | it counts the hosts that the cluster file names |
| the catalog lacked a database | The simulated operator never dropped a replica that was set aside | it does, as the manual says |
| `doctor` blamed a sound disk, twice | Its files had been removed under a host that could not put them back. `doctor` was right | the check knows of that fault |

Later sweeps, once hosts had desks, folders and collections:

| the check that failed | cause | fix |
| --- | --- | --- |
| the simulation never ended | A blocked pop's wait ends at once while a transaction holds writers off. It tried again without letting the loop turn | a pause of 1 ms after a fruitless wait |
| a host never started | It was waiting for room for its log when its folder was removed | it gives up, and starts again |
| the queues could not be read back | The checker chose a host at random, and chose a destroyed one four times | it takes them in turn |

Seeds 410001 to 430000 then ran on 454586b, and three still fail. No acknowledged write is lost in them.

| seed | what happens | as far as is known |
| --- | --- | --- |
| 419260 | a database stays unavailable | Every host restarted. All three lack one file, which only the primary seems to have had, for an edit that had not committed. That copy is found damaged just after the election, and nothing drops the edit |
| 415141 | with etcd emptied and a host paused, `status` leaves out a database that takes no writes | not traced |
| 429081 | with a full disk and a wrong clock, `status` calls a database late and unflushed, but not stalled | not traced |

The first two became bugs 1.11 and 4.3. Then trials got sieges, and lost the operator who restarted hosts unasked. A seed now takes 1.1 s of CPU, where it took 0.45.
Each sweep ran on a build that had the fixes of the one before, and none had a lost write or a stale read.

| seeds | failed | causes |
| --- | --- | --- |
| 0 to 599 | 16 | 8.41, 8.42, 8.43, 8.45; six were the simulated operator's |
| 0 to 1999 | 50 | 8.43, 8.44, 8.45; 36 were the simulated operator's, and three asked for more than is promised |
| 0 to 1499 | 4 | 8.42, 8.43, and a job that stayed on a crawling worker (8.45) |
| 2000 to 4999 | 6 | 8.41, 8.42, 8.47, 8.49; two asked for more than is promised |
| 0 to 2999, on 6c38534 | 2 | a host that kept dying (8.45) |
| from 600001, stopped before 602500 | 1 | the crawling worker again, which was fixed after it |
| 610001 to 612000, on a3e2b0c, at 0.97 s each | 0 | |

The siege first asked for more than [the promises](../docs/promises.md) in several ways, and was corrected, [at first too far](bugs/8.96-excuses-of-the-siege.md). A failover is an outage, which allows that database more lateness.
A host that exits for its only log is waited for like any that is away. And in format 1 nothing steps aside for being slow.

## Seed 1000801

It left two databases down, and was the simulation's own fault. While two hosts had each other's folders, its operator gave up the one that was on the other host, and wiped it when it came back. That was the second disk of three to be lost, so Neap
was right to wait for `accept-loss`. The operator now gives up a folder that is on another host only where that would be the only loss.

## Seed 1020631

One host had both of its folders go at once: one was emptied, and the other unmounted. It began afresh, and when the second came back it found two copies of each database and refused to start, as it should. Every database served from the other
hosts. The trial failed because that host stayed a holder: the simulated operator did not act on this refusal. It now empties the folder that the catalog no longer lists for that host.

## The sweeps of 705f84a's successors

| commit | seeds | failed |
| --- | --- | --- |
| 03b793a | 1000001 to 1004000 | 1000801, above |
| f2f3da3 | 1010001 to 1016000 | [10.86](bugs/10.86-a-clock-that-stepped-during-a-command.md); 1014800, which is 10.23; 1011443, which is 10.24 |
| 165cd7f | 1020001 to 1026000 | 1020631, above |
| edf3ce0 | 1030001 to 1036000 | [10.87](bugs/10.87-a-file-whose-edit-never-came.md) |

None lost a write.

## The sweeps of 851836b's successors

| commit | seeds | failed |
| --- | --- | --- |
| 41f537c | 1100001 to 1106000 | 1103809 and 1104091, by the first fix of [11.41](bugs/11.40-a-replica-cut-off-from-etcd.md), which was mended. Three by a check that was wrong, below |
| 6a588b0 | about 11,500, from 1140001 | 1142574: `doctor` rightly named a folder whose label the trial had removed, and the check now knows that fault. 1141449, and by its message 1148325: with one replica emptied and another's label removed, a database waited for an operator, whom the trial lacks. 1140686, 1145867 and perhaps 1148901: [11.12](bugs/11.12-late-beside-a-slow-host.md). 1151185: 11.13, on the same page. 1146832: a host kept a `clock.part`, which has no tenant's data |

None lost a write.

## Checks that had grown looser

A review compared the trial with that of 0d45019. Four checks that had grown looser are strict again, and two are narrowed.

| what had changed | now |
| --- | --- |
| A write that succeeded within 1 s after the reports excused their silence. In seed 429081 a database had come back 26 ms before `status`, between two probes | There is no such excuse. A failing database is probed every 10 ms while the reports are made |
| A crawling worker could be named in place of a broken machine | Only if every worker that is up crawls. To ask for a machine even then is wrong: it failed reports that gave the true cause and left out a harmless fault, as in seeds 1101467, 1102003 and 1103525 |
| Sieges had cut the inquests from half of the trials to two in five | Half again. One trial in ten has both |
| A host with two folders lost a label only if a copy could be spared | It loses one at any time. If no copy could be spared, recovery may wait for the operator, as every recovery once did. Without that, 6 seeds in 1,000 failed, since a host [does without such a folder](../docs/disks.md#several-disks) |
| A folder that was given up and came back was wiped before its host saw it | The host must refuse it first |
| No folder was given up while it was on another host | In half of the swaps one is, if that would be the only loss |

## The sweeps of format 4

These were the first to have confirmed reads, pauses with clocks that stand still, the new clocks, set-aside logs and the new deadlines all together.

| commit | seeds | failed |
| --- | --- | --- |
| e0fcf7e | 4000000 to 4002499 | 4001491: a time to live ended late, [12.80](bugs/12.80-drift-taken-for-a-step.md). Fixed, but for its variant 12.81 |
| 39a6469, with the fix of 12.80 | 4010000 to 4010999 | none |
| f1d18c1 | 4020000 to 4021249 | 4020164: a refused script kept its write, [12.82](bugs/12.82-half-a-script-in-a-salvage.md). 4021191: a removal was not synced, [12.83](bugs/12.83-an-unsynced-bar.md). Both fixed |
| 4b024c1 | 4030000 to 4030999 | none |
| b414a03 | 4040000 to 4042249 | none |
| 19fc9c7 | 5000000 to 5001999 | 5001060: a database waited for over 20 s for its second copy, [12.84](bugs/12.84-a-fetch-that-waits-for-a-dead-host.md) |

None lost a write, and one of the 10,000 failed by lateness or a slow recovery. About one in 1,400 did at c50e703. No seed of 11.12 to 11.14 was traced again, so that does not show them fixed.

42 of the 248 rare paths never ran. New among them are a database's time running on after its only clock is set back, and a rewrite that leaves out a burst.

Of the planted bugs, 25 of the 26 that `host_test` must catch were run. Two got through, [since reads were confirmed](confirmed-reads.md): `count-a-lease-from-its-answer`, whose test no longer kept a lease renewed,
and `log-an-abandoned-forward`, which a call back hid from its test. Both are caught again. The planted bugs of other parts were not run.

## With rounds, patches, partitions and the archive

Of seeds 7000000 to 7001999 at 3142f9e, one failed: 7001889, where [a rebuild lost the cluster's settings](bugs/15.120-settings-lost-in-a-rebuild.md). It passes with the fix.

## A directed test that takes "unknown" for late

`Crowded.NorOnTheSlowestDisksAtTheShortestIntervalThatIsPromised` failed at one commit, and passed at its neighbours. Six seconds after the disks became slow, a follower was fetching
a file by itself. A host makes no claim meanwhile, and the test looked just then. No rewrite was late, and neither the test nor the code was changed.
