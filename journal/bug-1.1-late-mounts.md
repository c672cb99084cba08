# 1.1: disks that were mounted under running hosts were overwritten

**How it showed.** After a power cut the hosts started on their bare mount points, and the operator then mounted the disks. Within a second
each host wrote its empty state over the real one. 0 of 1,000 keys were left.

**Cause.** `os::Disk` locked the folder by descriptor, but did everything by path, so it followed the mount. The checkup took a log that was
different for one that had vanished. The simulation missed it because its disks have no paths.

**Fix.** Every call goes through `os::HeldFolder`, by `openat` and its kin. Each second `Disk::CheckInPlace` compares the path with the descriptor.
If they differ the host exits, or does without that one of several folders. A folder that was removed, with nothing in its place, is made anew
and refilled as before. A label with another id, as after `cp -a` into the folder, stops the host too.

**Tests.** `DiskTest.EveryCallStaysInTheFolderThatWasOpened`, `ThoseThatNothingReplacedAreStillWitnesses`, and
`test_a_folder_that_arrives_under_a_running_host_is_left_whole`.

**Cost.** Two `stat` calls a second for each folder. Renaming a running host's folder now stops it.

**What remains.** Files that are copied *into* a running host's folder can be overwritten in the second before it notices.

**A wrong guess.** Treating every folder that was not the latest as no witness would have made this case need `accept-loss`. See 1.3.
