# The last checks of 0.5

Each hunt and audit was by a model that had not written the code.

## Hunts, at 87696e05

| part | what ran | found |
| --- | --- | --- |
| Reads, writes, queues and TTLs | 1.63 million operations and 426 faults, with old and empty disks | 24.1 to 24.4. 31 late writes of closed clients, not traced one by one |
| Clients and purges | Little: 130 cases beside Redis, and 2,796 requests with 5 faults. No stock client | 24.20 |
| Copies, upgrade and recovery | 76,810 transactions and 162 faults. No limits, metrics or dashboard | 24.40, 24.41 |
| etcd | Old folders. `test_etcd.py` on 3.5.30, where it passes; 3.6 and 3.7 were not run | 23.60, 24.100 |

The fixes of 23.70 to 23.72, 23.90, 23.130 and 21.100 were only read. Seeds 34000001 to 34003000 passed, and 34300001 to 34300500 at 37ce309c. A later sweep was stopped for lack of time.

## Audits, with the program of 37ce309c

The load reached 90 on 32 cores. The fixes of 23.171, 24.1 and 24.100 came later, and nobody has tried to break them.

| run | result |
| --- | --- |
| seed 2401 | 55 held; 27 open bug; 38 unchecked; 24 in part; 1 BROKEN: P3, which is 24.120 |
| seed 2402 | 56 held; 28 open bug; 37 unchecked; 24 in part |
| seed 2403, from 0.4 | 54 held; 28 open bug; 38 unchecked; 25 in part |
| cases of bugs that were fixed before 0.4 | 177 of 178 hold. That of 4.5 did not reach its trigger |
| cases of 0.4's known bugs | 88 of 91 hold. 13.2 paused for 0.8 s, 13.3 could not be judged under that load, and 20.43 fails by the old manual's steps |

## Tests

- **A full disk failed CI.** A run leaves 9 to 12 GB for each preset. Removing a passed test's `tmp_path` broke two teardowns, and was undone. In that run (96b0e59a), two tests of `test_floods.py` also failed: a neighbour got `outcome unknown`. The cause is not known (24.121).
- `bugs/23.1-hidden-close.patch`, for 87696e05, cures 24.90 and more of 23.1. Its testing was not finished, so it is not merged. [Another rule](late-writes.md) has since cured both.
- `test_a_disk_that_is_lost_with_the_catalog_is_not_taken_for_a_drop` failed once under ThreadSanitizer. It killed a host before etcd, which leaves time to drop that host from those in sync. A pause of 4 s there makes it fail. It now stops etcd first, and passes with the pause too. A second reader judged it as strict.
- The audit's two gaps are closed. `TheAdviceComesDownToTheLoadAsRewritesCutTheSlices` was judged **weaker** than it was: it needs a case that still starts above 4.
- That a failed script keeps its writes is itself a promise of 0.4 (W10), so `promises.md` gave up nothing by saying so.

## What the fixes cost

As [before](checks-of-0.5.md#what-the-fixes-cost): 7af6fb2b and 87696e05 in turn, in thousands of commands a second. The later fixes were not timed.

| command | pipeline | before | after |
| --- | --- | --- | --- |
| `SET` | 1 | 33.2, 34.5, 35.6 | 34.1, 34.6, 33.2 |
| `SET` | 16 | 426, 469, 445 | 435, 441, 443 |
| `GET` | 1 | 53.0, 60.2, 51.3 | 56.5, 61.0, 54.8 |
| forwarded `SET` | 1 | 24.0, 26.6, 27.5 | 25.6, 27.8, 23.8 |
| forwarded `SET` | 16 | 365, 350, 345 | 324, 376, 319 |
| `BRPOP` | 1 | 26.6, 27.6, 23.8 | 24.9, 25.1, 22.3 |
| forwarded `BRPOP` | 1 | 23.3, 22.3, 22.4 | 19.6, 21.2, 16.2 |
| `SET`, one replica | 1 | 19.9, 19.5, 16.4 | 19.7, 18.9, 14.4 |

A purge of that data took 59 ms each time before, and 72, 78 and 86 ms after.
