# Reads of data far larger than memory

## The problem

With files 34 times its memory, a host did 0.17 of Kvrocks's `GET`s and 0.08 of the device's. Every miss went through the loop, which asked the page cache, and then woke a thread to ask again.
A batch's keys were read one after another. [Small blocks](small-blocks.md) has the other half of the cure.

## The roofline

fio with io_uring and `O_DIRECT`, on four cores of a shared VM:

| random reads | 4 KiB | 4 KiB at any sector | 8 KiB | 16 KiB | 4 KiB, one at a time |
| --- | --- | --- | --- | --- | --- |
| a second | 179,000 | 138,000 | 139,000 | 101,000 | 13,600 |

A read costs the kernel about 9 µs. So 100 keys need 0.7 ms at once, or 7.4 ms in turn.

## The design

- **Each loop has a ring.** The reads of a turn are submitted together at its end. Without io_uring the threads serve, as before.
- **The page cache is passed by only once the open files are twice the memory.** Always passing it by would send to the device the data that fits in memory but not in `cache`.
  Asking it first is no good either: `RWF_NOWAIT` starts the read.
- **A desk glances twice.** The first glance calls each key that it can't reach absent, only to list the blocks, and is thrown away. The second is whole, and uses a fetched block only if its checksum
  is the one that the index names then. Finishing the first on a pinned run would save a visit, but needs its own argument for writes, rewrites and confirmation.
- **A desk handles no error.** After one, or 0.1 s, the loop runs the request, and meets the trouble itself. Reads in any ring count toward the disk's oldest call, so a stuck one sidelines the host.
- **A batch looks ahead only after a miss,** at up to 128 keys. Warm batches pay nothing.
- **A collection's pages are read with their neighbours,** once two misses fall close together: 32 KiB, then 128. Asking the tree for its children was the plan, but with 1 KB members a page has two.
- **A scan reads its range at once,** as far as its limit suggests.
- **When a run is replaced, its rows that were ever hit are looked up again,** with its cached blocks and index pages. That happens just after the edit, so that no purge waits for it.

## The result

`cold-1kb` on a quiet VM with 32 cores: two timings of one fill, and one of Kvrocks. fio did 169,000 reads a second. Version 0.3's figures are from [an earlier run](wide-mixed-cold.md).

| | 0.3 | now | Kvrocks | aim |
| --- | --- | --- | --- | --- |
| `GET`s a second | 11,100 | 25,700 and 28,600 | 63,900 | **missed:** 118,000 |
| bytes read for each | 15,000 | 4,350 and 4,430 | 12,000 | met |
| CPU for each, µs | 135 | 67 and 61 | 105 | |
| absent keys a second | 52,800 | 39,700 and 43,800 | 223,000 | **missed** |
| a lone `MGET` of 100, ms | 20.8 | 2.2 and 1.9 | 10.6 | met |
| `HGETALL` of 200, a second | 1,190 | 2,670 and 2,900 | 5,010 | **missed** |
| `ZRANGE` | 536 | 865 and 1,110 | 4,740 | **missed** |
| `XRANGE` | 850 | 1,740 and 2,050 | 4,750 | **missed** |

For `GET`s the host used 1.7 of its 8 cores and a sixth of the device, and absent keys, which read almost nothing, were hardly faster. So the limit is no longer the disk's path.
The benchmark's databases have one replica, whose reads [etcd must confirm](confirmed-reads.md), as 0.3's did not. The last row of the next table shows what that costs.

Collections used exactly one core, since only the loop runs them.

With 100 B values, on a busy machine, a `GET` read 5.2 KB and an absent key 3.9 KB in the first seconds. The filters of that much data don't fit in the benchmark's cache.

## Each change by itself

2.4 GB of 1 KB strings in files of the old layout, on four cores of a very busy machine, with one timing each. Trust the CPU and the bytes. Each row adds one change to the row above.

| | `GET`s a second | CPU for each, µs | bytes read | absent keys a second | `MGET` of 100, ms |
| --- | --- | --- | --- | --- | --- |
| before | 4,600 | 190 | 15,000 | 10,700 | 21.6 |
| block maps | 5,000 | 171 | 12,600 | 7,200 | 17.2 |
| the loop's ring | 7,400 | 107 | 12,000 | 9,800 | 15.0 |
| `O_DIRECT` | 9,700 | 79 | 8,400 | 12,400 | 13.1 |
| desks' own reads | 9,900 | 76 | 8,400 | 11,100 | 14.6 |
| looking ahead | 11,500 | 67 | 8,300 | 12,900 | 3.4 |
| `reads_by_lease`, to leave etcd out | 36,700 | 40 | 8,300 | 75,300 | 2.9 |

Desks open only above 10,000 commands a second, so their row shows nothing. Looking ahead can't help a lone `GET`, so that step shows the noise. Small blocks take the bytes on to 4,400.
Absent keys read more than before for the first seconds (2.3 KB against 1.4), while filters that had not been needed come back.

Not measured: `cold-100b` as a whole, read p99 after a rewrite, and a run of 30 GB through two intervals.
