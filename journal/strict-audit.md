# Making the audit as strict as its list

**The problem.** The audit passed while dozens of promises had open bugs. On seed 2340 and the program of 7af6fb2b it called 78 of its 90 promises held, and none broken.
Among them were S5, which 22.170 breaks at every move, and W8, W22 and W26, for which it had only counted faults. Its list lacked 55 promises.

## What was chosen

| question | choice | not chosen |
| --- | --- | --- |
| When has a promise been exercised? | The list names its cases, and the judge needs a count for each. So the list can't say less or more than is run. | Any count, as before: one clause then vouched for the whole promise. |
| Which bugs are open? | The list says which bugs break a promise, and the README says which are open. A fix needs no edit of the list. | A second list of open bugs, which would drift. |
| How is a new check tested? | A drill records facts, and a rule judges them later. So a test can doctor each fact. | More probes. They record only their own verdict, which no doctored record can test. The old ones stay. |
| What is "about 0.5 s"? | 0.5 s. A fault takes time to inflict, so a wait has two bounds, and a figure that lies between them is undecided. | Half as much again. |
| What puts off a deadline? | An outage of that host, database or pool, which began before the deadline. A database's hosts are those with its files on their disks. | Any fault anywhere, even one that began after the deadline. |
| How are messages delayed? | By a process between TUN devices, which packets reach only while the fault lasts. | `netem`, which not every kernel has. |
| How is a removed file brought back? | The preloaded library copies it first, up to 8 MiB. | A hard link: the host reads a file's count of links. |

`cluster set --replicas` refuses 1, so the database with one replica has a cluster of its own, from `neap up`.

The list now has the wording of version 0.4's pages. W25 had promised a rolling upgrade from 0.1, and was called held after one from 0.3 or 0.4.
It now speaks of the previous release; 0.1 takes an outage or a step through 0.3, which is less than version 0.2 promised.

## Runs

All are of the program of 7af6fb2b, on 32 cores at a load of 20 to 120, while the audit itself was changing. No run saw a lost write or a wrong answer, but for 23.1.
Every run that timed a handover broke S5, with waits of about 0.5 s for writes to a hash, which is 22.170. The last column has whatever else broke.

| seed | flags | requests | faults | result |
| --- | --- | --- | --- | --- |
| 2341 | only the new drills | 151,402 | 57 | W28 and S12, by mistakes in the new drills. C10, for a command that was no true repeat |
| 2342 | | 228,248 | 96 | cut short in the storm by a mistake in the audit |
| 2343 | only five drills | 34,416 | 15 | C10: [23.140](bugs/23.140-a-repeated-restore-calls-its-copy-a-stranger.md) |
| 2344 | | 418,659 | 129 | 23.140 |
| 2345 | `--crowded` | 419,131 | 135 | 23.140; a late catch-up, below. S11, though no call had met the stuck disk: that case is now unchecked |
| 2345 | `--crowded` | 299,092 | 136 | cut short after the storm by a missing import. S6, as in 2347; it holds in the same record now |
| 2346 | from 0.4 | 337,810 | 139 | cut short after the storm: a drill took another host's disk image |
| 2346 | from 0.4 | 203,925 | 59 | cut short, with S12, S14 and the deadlines broken: a host rightly refused a folder that files were copied into, and the drill did not take the manual's step |
| 2347 | | 448,321 | 164 | W39 (23.1) and 23.140. B4, B5 and S6 were the judge's mistakes: it counted sealed files, and the lone cluster's requests |
| 2347 | | 480,839 | 158 | 23.1 and 23.140. 50 held, 24 in part, 37 with open bugs, 31 unchecked |
| 2348 | | 459,800 | 152 | 23.1 and 23.140. 50 held, 23 in part, 37 with open bugs, 32 unchecked |
| 2350 | only two drills | 30,061 | 19 | 23.1 |
| 2351 | from 0.4, shortened | 293,468 | 112 | 23.1 and 23.140 |
| 2352 | only copies in folders' places | 114,019 | 52 | none |

The drill that shows 23.1, a closed client's write that undoes a newer one, was written after that bug was known. Those written for 23.2 and 22.180 have not shown them.

**The audit can fail.** `--self-test` noticed all 20 forgeries of seed 2344's record. In seed 2349 the preloaded library was changed to ignore the lone host's syncs of folders, as if it made none. The audit then called B1, B3 and S9 broken.

## Leads

- **A late catch-up, seen once (23.141).** In seed 2345, at an interval of 8 s, deleted values stayed for at least 11.0 s after their database's return, where 9.8 s is promised.
  Its primary was moved 3 s into the catch-up, and the machine was so busy that one search of the disks took 8 s. The same seed did not show it again.
  Nor did 30 databases at an interval of 40 s: their catch-up took 22 s of the 29 allowed, whether or not all were moved halfway.
- In the second run of 2347, a database had only two replicas in sync seconds after all had been, with no fault but a restart of all hosts. One of those two had been emptied, so it needed `db accept-loss`. S9 excuses that. Why the third had left is unknown.
- No trial checks 41 promises. Of those, W6, W30, P13, P15, R1, R2 and R4 are about data. The tests that the list names were matched to promises mostly by their names.
