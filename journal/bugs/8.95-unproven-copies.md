# 8.95: a replica erased itself while the members' copies were unproven

**Found by** a review of the fix for [8.90](8.90-a-cut-off-replica.md).

**How it showed.** A backup was replaced while it was frozen, or its disk stalled. A file was then damaged on every member, and none had noticed. The backup came back and erased
the last sound copy: 1,140 of 1,200 keys were left.

**Cause.** Only a replica that knew it had been away had a member read its files. Nor did it look at the outcome, so a reading that was cut off, or ran out of time, counted as a pass.

**Fix.** No replica tries to tell why it is leaving. Each sends a member the list of its files, and erases itself only if that member has read its own copies of them without a fault.
A proof that has grown old is sought again: if the leaver was frozen meanwhile, or its disk is stuck so that the erasure would have to wait.
A drop or a recall ends the wait at once. [The manual](../../docs/disks.md#before-a-replica-is-erased) has the limits that keep a slow or dead member from holding up a purge.

**Tests.** `MendingFromAReplicaThatStayedUp`, `MendingBeforeALeave`, and `test_last_sound_copy.py` on real processes. The simulation missed it since it damages one replica at a time.

**Cost.** Every move and drain ends one reading of the database later. On a host with active tenants that is paced at 96 MB a second, three times as fast as the copy was written, and is due within 1% of an interval. Not measured.
The list is a new field, sent from format 3. Before that the files [cross the network](9.601-a-whole-log-for-each-database.md).

**What can't be closed.** A copy can be damaged just after it was read. That is no different from damage just after the erasure.

| rejected | why |
| --- | --- |
| counting a replica as away unless it was in sync just before its dismissal | A move is no safer. Its old members' copies are unread, and it may fetch nothing, as when it returns to a host that still has the files |
| taking a new member's fetch for the proof | That checks the bytes that came, not those that the disk kept, and may be hours old |
| asking for no proof while the leaver's disk is stalled | A disk that is always slow would never be purged |
