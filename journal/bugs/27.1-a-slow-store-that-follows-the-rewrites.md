# 27.1: A slow store never got a file

**Found by** `SlowStore.HoldsUpNoPurge`, when the merge with 0.5 moved its timing.

A snapshot's files are uploaded oldest first, since those are purged first. Each begins with a reservation, which took 1.5 s there. The store managed 2.6 reservations a second, and rewrites replaced 2.5 files. So the upload always chose a file that had under a second to live, and the archive got only empty reservations.

**Fix.** Once a file has been purged the snapshot is lost anyway, so the upload goes on from the newest, which the next snapshot can use.
