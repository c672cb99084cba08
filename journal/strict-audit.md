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
