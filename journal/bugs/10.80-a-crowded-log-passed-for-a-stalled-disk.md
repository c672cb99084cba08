# 10.80: one tenant's flood made a host fall silent, and fail over its neighbours

**Found by** CI, where `test_the_floods_that_once_stopped_a_host` once ended with both databases two epochs on.

**How it showed.** On a loaded machine that test evicted a backup in about one run of four, which it does not check, and changed the primary in one of sixty. No disk was slow.

**Cause.** A log that nears its limit holds each commit back for up to a second. But a batch ends with its segment, so large values make several batches that stand in line, and each was held in turn. The round that
makes room needs those same batches on disk, so it waited too. A record waited for over 3 s, and the host took that for a stalled disk.

The simulation's floods commit one record at a time, or have a log that is too small to be held.

**Fix.** No record is held for over a second in all. What is owed for a hold that this cuts short falls to later batches. Time on hold does not count as a stall.

**Test.** `Log.ARecordIsHeldBackForASecondInAllAndThatIsNoStall`, where a record waited for 6.3 s. Twelve runs of the flood at a load of 40 to 70 then evicted nobody, and no record waited over 1.05 s.

**Cost.** None seen. The log peaked at 1.09 times its limit of 256 MiB in those runs, and at 1.16 in 18 runs before.

**Wrong guesses.** That the host had stepped aside for a crowded processor, and that other tests had stalled the disk. A probe of the disk beside the test never waited 0.4 s.
