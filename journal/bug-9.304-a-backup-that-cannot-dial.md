# 9.304: a backup that could not dial its primary stopped all purging

**Found by** a tester of the core.

**How it showed.** A firewall dropped one backup's connections to its primary, whose link to it still worked. A minute after a delete, where 15.5 s is allowed, the value was on all three hosts. After 25 MB every write was held back.

**Cause.** The log goes over the primary's link, but a backup dials for new files. So it looked sound, and no flush or job could commit. The simulation's cuts stopped new connections both ways; it now has this fault too.

**Fix.** While it fetches, a backup now and then checks that its primary answers a call. If two in a row fail, it asks for the files over the primary's link instead (`replication/detours.h`).

**Tests.** `OneWay.ABackupThatCannotDialItsPrimaryHoldsUpNoPurge` and the two after it.

**Cost.** One small call for a fetch that takes over half a second, and one every 5 to 10 s of a long one. On the detour a job's output is copied whole, and commits can queue behind one chunk of 1 MiB. Not measured.

| rejected | why |
| --- | --- |
| evicting that backup | It catches up from the other, is admitted, and holds up the next flush. And it does not help if neither backup can dial |
| fetching from the other backup | Likewise, and that one may not have the file yet |
