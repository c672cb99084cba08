# 10.65: a new primary was late on slow disks, under scattered writes (narrowed)

**Found by** a review of the fix for [6.12](6.12-scattered-writes.md), which asked what a failover does to a pressed database.

**How it showed.** On simulated hosts, with 400 slices, an interval of 8 s and disks that take 12 to 48 ms, the purge is about 3 s late. After a restart of the primary it was 14 to 29 s late, once, and after a handover 3 to 16 s.

| cause | fix |
| --- | --- |
| The new primary did not know that it was pressed. It found all of the top overdue, and drained it. | One whose top is due within a minute starts out pressed, for a minute or two intervals. |
| No periodic rewrite begins until the catch-up is stored, and that waited behind the first drain. | It goes first. |
| A host stopped sparing its disk only while a late job was writing. None was, so all three went back to one change at a time. | Nor is it spared for a database's edits while its top is 0.95 of an interval old. A backup sees that in its own manifest, so nothing new is sent. |
| Each of the first 16 keys of a flush or a drain was a search that opened files in turn. That took up to 10 s. | A pressed database opens all of them side by side, at the first key. |

Worst lateness from the deadline, with the restart at 4 to 12 moments of the interval. The bound after it is 10.4 s.

| 30 keys are written after each | disks take | before | now |
| --- | --- | --- | --- |
| 50 ms | 12 to 24 ms | 14.3 to 15.6 | 2.9 to 6.1 |
| 0.5 s | 12 to 24 ms | 16.7 to 18.5 | 1.8 to 2.8 |
| 2 s | 24 to 48 ms | 17.7 to 21.8 | 4.6 to 8.2 |
| 50 ms | 24 to 48 ms | 28.1 to 28.7 | 4.4 to 16.4 |

On real processes, with 296 slices and 6 ms added to each operation on their files, a restart of the primary made the purge 28 s late, and now 13 s. It was up to 6 s late before the restart. Those are single runs, at a load
average of 50 to 90 on 32 cores.

**Test.** `Crowded.ARestartOfThePrimaryOnSlowerDisksCostsOnlyItsOutage`, `AndSoItDoesUnderFewerWrites` and `AHandoverOnSlowerDisksMakesNoRewriteLate`. The simulation missed it because its databases have few slices.

**Cost.** After an outage that leaves a database's top overdue, its hosts don't spare their disks until that has gone, and [tenants feel that](6.12-scattered-writes.md#cost). Its primary opens all of its files at once.

**Wrong guesses.** Starting out pressed did nothing by itself, since the top was overdue even so. With the first three fixes it was still up to 20 s. Having backups hurry every file that is due at once would have cost tenants their latency in ordinary flushes.

## What is left

In the last row the disks only just keep up: with no change of primary it is already 4.4 to 5.5 s late, against 5.4. Every slice comes due during a restart and the handover back, and each needs [two files](6.12-scattered-writes.md#still-open).
After a handover alone it is 4.6 to 10.3 s.

## The shortest interval

Deadlines on such disks and links are now [promised](../../docs/promises.md#rewrites) from an interval of 20 minutes. `Crowded.NorDoRestartsOnFarSlowerOnes...` runs the case at that interval, with eight restarts around the cycle, in place of the expected failure. It alone may have a few writes held back before the first, since its memtable has only 200 KB. At 5 and 10 minutes the restart took the purge 27 and 40 s past its deadline, where 20 and 35 s are allowed with no outage.
