# 24.121: The parts of a large write outran the disk

**Found by** CI, where two floods gave a neighbour `outcome unknown`. A test with slow disks, by a model that had not written the code, then showed this cause of it.
That it is the cause that CI met is likely, and not proved.

A primary let out one part of 128 KiB each millisecond, whatever a commit took. On a disk that is slower than that the parts queued in the shared log, ahead of every neighbour.
Once a record had waited for 3 s, its host took the disk for stalled, and fell silent.

**Fix.** Only 2 MiB of parts may be on their way to the slowest replica, or 16 MiB if the tenant is alone. Small writes already had those limits.

| one `MSET` of 60 MiB, on disks of 12 MB a second | a neighbour's longest write |
| --- | --- |
| before | 4.0 s, and `outcome unknown` |
| after | 0.5 s, and no error |

The cost is distance: beside neighbours, a large write takes a round trip for each 2 MiB. That shows once replicas are over 16 ms apart.

**Not taken: counting from the commit.** It is simpler, but can deadlock. With one of two replicas dead, nothing commits until a recruit has the whole log, and the parts that are held back are in that log.
So only the primary's disk and the sound followers count.

**Test.** `LargeWrite.PartsWaitForTheSlowestDisk` sees 12 MB on its way without the fix. The simulation missed it since its disks have a latency, and no bandwidth.
