# 22.72: several purges at once on a half-full disk got small writes refused

**Found by** a test of the fix of [13.6](13.6-one-tenant-fills-the-disks.md) on real processes, by a model that had not written it.

**How it showed.** Ten databases of 18 MB each took small writes, and were all purged at once. On disks of 380 MiB, 4 to 25% of the writes got `is short of disk space`.

**Cause.** Jobs could together reserve everything above the room of the log and the flushes. That was an old flaw, but the disk turned low only once they had written it.
The fix of 13.6 counted their reservations as used, and the neighbours' margin on top.

**Fix.**

- Unless the disk is full, a job waits for other work rather than take the tenants' two margins. If it gives up, it hastens the work that holds reservations, so a leisurely job can't make it late.
- Passing bytes may stay for long, so a job waits only 5 s for those, and then borrows the margins. A purge's deadline goes before a write.
- Work under way makes a disk low only while it leaves the log too little. Neither the neighbours' margin nor the room that ends a low spell is added to that.

| disks | writes refused before the fix of 13.6, of about 10,000 | after it, of 5,000 to 7,500 | now, of about 10,000 |
| --- | --- | --- | --- |
| 380 MiB | 0, 11, 0, 0 | 352, 296, 797, 1,326 | 0 |
| 310 to 320 MiB | 23, 29, 8 | 1,269, 342, 1,598 | 0, 0, 0, 0, 10 |

| other option | why not |
| --- | --- |
| Only make jobs wait | Built first. On the smaller disks, one job that borrowed kept the disk low for seconds, and up to 2,512 writes were refused |
| Never borrow from tenants for passing bytes | A reader that holds old files could put off a purge |
| A primary begins a job only if its backups have room | Not built. It would cure what remains |

**Cost.** Fewer jobs run side by side on a tight disk. The runs above took 20 to 25 s, against 20 to 22 s before the fix of 13.6.

**What remains.** Each host's room can fill with its own jobs' output, which waits for room on the others. They then borrow, and a few writes may be refused.
`ErrandTest.JobsThatWaitForEachOtherGetTenantsRefused` is its expected failure.

**Why it was missed.** No test ran many jobs at once on a disk that was small but not full, and the simulation accepts refusals from a low disk.

**Tests.** In `ErrandTest`: `JobsSideBySideLeaveRoomForTenants`, `AJobWaitsOnlyAWhileForPassingBytesBeforeItTakesTenantsRoom` and `AJobThatIsKeptWaitingHastensTheWorkThatHasItsRoom`.
