# Repair first, and from everywhere

With tenants active, a lost copy was rebuilt at 27 MB/s on a disk that copied 388, and a move went at 22. The aims were 0.5 of a plain copy with neighbours' write p99 within 2 times, and 0.3 within 1.25 for other copies.
**Neither is met.**

`make bench BENCH="pace-repair pace-move --window 90"` ran three times on a quiet machine of 32 cores. Four hosts shared one disk, with TLS, 0.7 GB to copy, and 10,000 requests a second from 24 neighbours.

| | MB/s | a plain copy's | their ratio | write p99, over calm | the same beside the plain copy |
| --- | --- | --- | --- | --- | --- |
| repair | 193, 106, 170 | 556, 755, 562 | 0.35, 0.14, 0.30 | 2.7, 2.9, 2.1 | 11.6, 11.0, 6.9 |
| move | 73, 76, 46 | 559, 410, 906 | 0.13, 0.19, 0.05 | 1.43, 1.40, 1.50 | 13.9, 8.3, 16.0 |

The times include the command, the controller's pause of up to a second, and admitting the replica. Clones, backups and restores have the priority of a move, and benchmarks of their own. A clone still fills its primary before its followers. [They have their own page](restore-speed.md).

Two later runs of 94da6c3, on 32 quiet cores, also miss the targets. A third was stopped for lack of time, and version 0.3 was not run beside them.

| | MB/s | a plain copy's | their ratio | write p99, over calm | the same beside the plain copy |
| --- | --- | --- | --- | --- | --- |
| repair | 137, 128 | 375, 1,015 | 0.37, 0.13 | 2.9, 2.9 | 10.5, 12.9 |
| move | 56, 69 | 439, 620 | 0.13, 0.11 | 1.38, 1.44 | 10.9, 12.6 |

## The roofline

The disk bounds a copy at the plain copy's speed, but that costs neighbours 7 to 16 times their p99. Within 2 times, the loops matter too: TLS, checksums and the socket are on the tenants' loop at both ends, and reads, which
do not touch the disk here, suffered more than writes (2.5 to 3.6 times). Moving bulk connections to another loop is the next thing to try.

One profile of the three live hosts through a repair, on a busy machine, took 17 CPU-seconds in 10 s, tenants included. The loops had 30% in the kernel, 23% in Neap and 11% in TLS. Commits had 12%, and the threads that read and write files under 4%.
Switching and waking threads led, with 18%. So the copy's disk calls cost little CPU, and no one function of Neap stands out.

## Each change

These are single runs on four cores of a very busy machine, where the plain copy did 280 to 310 MB/s.

| | repair, MB/s |
| --- | --- |
| before, on another day | 27 |
| [feedback](pace-by-feedback.md), with chunks of 256 KiB | 67 and 73. The rule allowed 400, but one file, written in single file with rests, stopped at 130 |
| also starting at 128 MB/s, and no single file above that speed, on files of 128 MiB from both survivors | 203, and 370 once it had sped up. Each source sent about half |

The last row's changes were not timed apart. Files are shared out among the sources, and chunks are not, since a replica that takes long has many files, and a wrong checksum then still names one sender.

## A lost host

The least loaded hosts took several large replicas each, so a lost host had about 21 receivers. A host with 32 GiB on its way is now passed over. The controller also starts the next copy as soon as one ends, where it allowed each receiver 128 MiB/s.

`PlacementTest.ALostHostOfTenTerabytes...` loses ten hosts in turn, of 1,200, each with 8,600 to 10,300 GiB in replicas of up to 256:

| | receivers | the most that one gets | senders | the most that one sends |
| --- | --- | --- | --- | --- |
| if the limit of 24 peers comes first | over 45 | up to 466 GiB | | |
| **if it comes second**; no host passed 32 peers | 56 to 61 | 256 to 287 GiB | 16 to 22 | 780 to 1,360 GiB |

At the measured 170 MB/s, the receivers need 27 to 30 minutes, against an aim of 20. But the senders are now the limit. A byte sent counts as two thirds of one written, so at 255 MB/s the busiest needs 55 to 95 minutes.
Only more peers for each host would spread that, at the cost of more heartbeats.
