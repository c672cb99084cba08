# 10.65: a new primary is late on slow disks, under scattered writes (open)

**Found by** a review of the fix for [6.12](bug-6.12-scattered-writes.md), which asked what a failover does to a pressed database.

**How it showed.** On simulated hosts, with 400 slices, an interval of 8 s and disks that take 12 to 48 ms, the purge is about 3 s late. After a restart of the primary it is 16 to 20 s late, once, and after a handover 3 to 16 s. Writes may be held back meanwhile.

**Cause.** The new primary's first steps hold the editor for ten seconds, and no rewrite can begin.

- It finds all of the top overdue, and drains it, though the overdue rewrites would take it in anyway.
- A host stops sparing its disk only while a late job is writing. None is, so all three hosts go back to one change at a time. That first drain takes 6.5 s, and later ones 0.6 s.
- Its cache is cold, and it reads the top's blocks in turn.

**Tried.** Worst lateness after a restart, at two moments each. None keeps the bound, so none was kept.

| | disks of 12 to 24 ms | 24 to 48 ms |
| --- | --- | --- |
| as it is | 19.8, 18.6 | 16.2, 19.8 |
| a new primary that finds a top starts out pressed | 19.8, 18.1 | 16.2, 19.8 |
| and spares its disk no longer once rewrites or the top are overdue | 15.8, 16.4 | 16.2, 19.8 |
| and backups don't spare theirs for any file that is due at once | 10.6, 10.7 | 18.3, 15.8 |

The last would also cost tenants their latency in ordinary flushes. A fix needs the primary to tell its backups that an edit is late, and the drain to give way to overdue rewrites.

**Test.** `Crowded.Bug10_65IsOpen...` expects the failure.
