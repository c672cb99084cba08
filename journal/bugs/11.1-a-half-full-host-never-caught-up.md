# 11.1: a host that was over half full never caught up after a restart

**Found by** a tester of the core.

**How it showed.** A backup with a disk 61% full was down while its database was rewritten. On its return it filled the disk, never got in sync, and kept deleted values. One that had only been frozen caught up.

**Cause.** A replica kept every file that it found at its start until it had all of its new ones, so it needed room for both. The simulation's disks are far larger than its data, except in tests where no host misses a rewrite.

**Fix.** Those files are kept in case the replica has lost the entries that name them. That is known once its log has caught up, so they go then. Each that its old manifest named still waits until the new one is durable.

**What lost.** Letting go only of the files that the old manifest names leaves a host that has lost its log just as stuck.

**Test.** `AwayThroughARewrite`, in `tests/host/full_disk_test.cc`.

**Cost.** None. The old files were of no use without their manifest.
