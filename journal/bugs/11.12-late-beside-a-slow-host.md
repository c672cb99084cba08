# 11.12 to 11.14: late purges beside a slow host, and copies that were not replaced

**Found by** a sweep of the simulation, 11.12 in about one seed of 4,000, and the others once. No write was lost.

**Method.** A seed replays only on its own commit. So 6a588b0 and 4db20ed were built again at `-O0`, where all four seeds failed as before, and a debugger could look at them without changing the run.

| bug | seed | cause | now |
| --- | --- | --- | --- |
| 11.12 | 1140686 of 6a588b0 | A host that kept sending slowly was given its database back. The cluster was at format 1, where no host measured its own speed, so it never stepped aside | gone with format 1 |
| 11.12 | 1145867 of 6a588b0 | One host of three took 0.4 s to sync. It stepped aside after 13 s, 69 files behind, and had yet to free a part of one at the deadline. The interval was 8 s | open |
| 11.13 | 1151185 of 6a588b0 | A `catalog rebuild` had begun with every host down, and put back the default settings. So the controller waited for a `replace_after` of 600 s, and the check for 10 s | fixed, as [15.120](15.120-settings-lost-in-a-rebuild.md) |
| 11.14 | 1172079 of 4db20ed | One of a database's two replicas was in a folder that failed. The only other host was being removed, so the controller had nowhere to put a copy | open |

## 11.12

Such a host must still fetch each rewrite's files and free the old ones, and each step is a sync. This is the longest that a deleted value stayed on any disk, of 40 in the simulation. The interval is 8 s, so the bound is 13.4 s.

| a sync takes (s) | 0.3 | 0.6 | 1.2 | 2 |
| --- | --- | --- | --- | --- |
| it stayed (s) | 7.9 | 9.3 | 16.8 | 29.4 |

At 20 minutes, the shortest interval that is promised on slow disks, the slowest of these was in time. So nothing was changed. The tests are `AHostThatStaysSlow.*`. [Worse faults](23.130-slowness-at-twenty-minutes.md) are late there too.

## 11.13

The test is `RebuildTest.AHostThatIsCutOffAfterwardsIsReplacedAsSoonAsWasSet`. The wrong guess had been that the last fault mattered: a host that takes no connections and can't reach etcd. That is why `AndTakesNoConnections.*` showed nothing.

## 11.14

The test is `Folders.OneThatFailsShouldNotStopTwoReplicasWhileTheOnlyOtherHostDrains`. It also shows that `host undrain` ends the wait. The wrong guess had been [12.84](12.84-a-fetch-that-waits-for-a-dead-host.md).

| option | why not |
| --- | --- |
| Copy it to the same host's other folder | A host has one replica of a database, and the failed one still answers for the bytes in its folder |
| Copy it to the draining host | A drain that has ended tells the operator that the host may be switched off |
| Copy it there only while its drain is under way | A drain ends by itself, so this narrows the bug by little. The drain would then never end |

The second was built, as a last resort in `PlaceWithout`. The database served 5.7 s after its folder had failed, and the expected failure passed.
But the host, whose drain had ended and whose disk had none of the tenant's bytes, then had them again. The manual has operators retire a disk on the word of a drain, so they could carry data away where no purge reaches it.
That is worse than a wait that `host undrain` ends, so it was not kept. The first option would also serve a cluster of two hosts, and is the one to build.
