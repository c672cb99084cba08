# 8.96 to 8.98: three excuses of the siege hid broken promises

**How they showed.** The simulation's siege was corrected after it failed, and a review then held each correction to the promises. Three went further than those do.

## 8.96: a slow disk kept removed files past their deadline

**Cause.** While tenants are active, large files are freed one at a time, and each takes a sync of the folder. With syncs of 0.3 s, rewrites retired
files faster than that. In seed 292 of ba63e99 a file that was due in 30 ms was still there 7 s later.

**Fix.** A file that is a second overdue leaves the queue. All such files go whole and at once, and share their syncs. The siege now searches a slow host's disks too.

**Test.** `ErrandTest.OverdueFilesDoNotWaitForEachOtherOnASlowDisk`.

**Cost.** Freeing such a file holds up commits for about 1 ms in every 10 MB. That happens only where freeing has fallen behind.

**Wrong guesses.** The search named a `.part` file, but that was only the name under which the file had been made. Seed 2066 was filed here, and is [9.30](bug-9.30-replaced-slow-hosts.md).

## 8.97: a pinned primary stayed on a full disk

**Cause.** Relief of a full host was part of balancing, which leaves a pinned primary alone. So its database refused to grow until `db set --unpin`.

**Fix.** Relief comes first, and ignores pins. The move ends the pin, as a drain does.

**Tests.** `PlacementTest.APinnedPrimaryLeavesAFullDiskToo`, and `ALastingFault.ThatLeavesAPinnedPrimaryNoRoomHasItReplacedToo`.

**Cost.** A `db move` to a replica on a nearly full host does not last, if another host has room.

**Wrong guesses.** Of the two seeds that were filed here, 2107 is [8.102](bug-8.102-replicas-on-a-full-disk.md), and 2317 was [the simulation's own fault](bug-8.99-seeds-of-the-last-sweep.md).

## 8.98: format 1 (narrowed)

**Cause.** In format 1 no host steps aside, and no job left a crawling worker, since workers of 0.1 tell neither their progress nor their speed.

**Fix.** A job that has taken a third of the allowed lateness is offered to another worker with a free slot, and the first to finish counts. The siege's excuse is gone.

**Tests.** `PlacementTest.InFormat1AJobIsRacedPastAWorkerThatCrawls`, `AndLosesNoTimeThereIfTheOtherCrawlsToo`, and `SlowBackup.*`.

**Cost.** Until the upgrade is finished, such a job is done twice if the pool has room. At an interval of a week that is one of nearly three hours.

**Wrong guesses.** Moving the job, as later formats do, was dropped on paper. With no speeds to compare it would be begun again and again where all workers are slow.

**Still open.** A backup whose syncs take 0.9 s makes rewrites late at an interval of 20 s; at 0.3 s it does not. `SlowBackup.Bug8_98IsOpen...` expects that. A host judges itself against at least two peers, by a message that 0.1 does not
answer, and a slow host may itself be of 0.1. So lifting the gate on stepping aside would help only once nearly all nodes are upgraded, when `upgrade --finish` can be run anyway.

## Two excuses that were too wide

One database's failover excused the lateness of all; it now excuses only that database's. And a host could exit for one of its two folders; from format 2 that now fails the trial.

## What is left of 8.96

A later sweep, on e56a0c5, failed in seed 920574: beside a host whose disk stayed slow, a deleted key was on a disk past its deadline. It has not been traced.
`Trial.AHostWithASlowDiskShouldPurgeInTime` is expected to fail, for as long as that seed meets it.
