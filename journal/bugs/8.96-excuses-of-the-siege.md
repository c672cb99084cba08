# 8.96 to 8.98: three excuses of the siege hid broken promises

**How they showed.** The simulation's siege was corrected after it failed, and a review then held each correction to the promises. Three went further than those do.

## 8.96: a slow disk kept removed files past their deadline

**Cause.** While tenants are active, large files are freed one at a time, and each takes a sync of the folder. With syncs of 0.3 s, rewrites retired
files faster than that. In seed 292 of ba63e99 a file that was due in 30 ms was still there 7 s later.

**Fix.** A file that is a second overdue leaves the queue. All such files go whole and at once, and share their syncs. The siege now searches a slow host's disks too.

**Test.** `ErrandTest.OverdueFilesDoNotWaitForEachOtherOnASlowDisk`.

**Cost.** Freeing such a file holds up commits for about 1 ms in every 10 MB. That happens only where freeing has fallen behind.

**Wrong guesses.** The search named a `.part` file, but that was only the name under which the file had been made. Seed 2066 was filed here, and is [9.30](9.30-replaced-slow-hosts.md).

## 8.97: a pinned primary stayed on a full disk

**Cause.** Relief of a full host was part of balancing, which leaves a pinned primary alone. So its database refused to grow until `db set --unpin`.

**Fix.** Relief comes first, and ignores pins. The move ends the pin, as a drain does.

**Tests.** `PlacementTest.APinnedPrimaryLeavesAFullDiskToo`, and `ALastingFault.ThatLeavesAPinnedPrimaryNoRoomHasItReplacedToo`.

**Cost.** A `db move` to a replica on a nearly full host does not last, if another host has room.

**Wrong guesses.** Of the two seeds that were filed here, 2107 is [8.102](8.102-replicas-on-a-full-disk.md), and 2317 was [the simulation's own fault](8.99-seeds-of-the-last-sweep.md).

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

## The rest of 8.96: the log

**Found by** a later sweep: seed 920574 of e56a0c5. Beside a disk whose syncs took up to 0.6 s, a deleted key was still in a segment of the log 13.4 s later, at an interval of 8 s.

**Cause.** A round of the log took 10 s, and a record may outlast one round and most of the next. The disk could not keep up with the files that came and went, and the round stood in line behind them at each step.
Its segments were freed one after another, and each spent 2 to 3 s among files that were as late.

**Fix.** A round that is a second late stops sparing the disk, as a late job does, and removes its segments whole, with one sync for all.

**Test.** `OverwhelmedDiskTest`. Over 20 seeds, the longest that a deleted key stayed was 20.7 s without the fix, 18.6 s with only the removal changed, and 11.1 s with both changes. The bound is 13.4 s.

**Cost.** While a round is that late, and for 3 s after, commits on that disk wait behind all other work. A round has a sixteenth of the interval, or 20 s if that is less.

**Limit.** A round still takes about ten syncs, one after another. A disk that needs longer for two rounds than the interval and its lateness can't purge in time.
