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

## 8.98: format 1 (open)

In format 1 no host steps aside, and no job leaves a crawling worker. Earlier builds showed it, but a short sweep without the excuse found no seed for it.

## Two excuses that were too wide

One database's failover excused the lateness of all; it now excuses only that database's. And a host could exit for one of its two folders; from format 2 that now fails the trial.
