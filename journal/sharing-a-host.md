# Sharing a host among tenants

## The problem

One tenant could stop a host with requests that were within every limit. With `--memory 64MiB --cache 64MiB` the manual allows a host
736 MiB. 300 connections that each ran a `SETRANGE` at 16 MiB and then waited for the disk took over 3 GiB, and 300 `KEYS` took 2 GiB.
Limits were checked where a request came in, and each command was trusted with what it did afterwards.

## Memory

| option | why not, or why |
| --- | --- |
| Cap how many large transactions run at once | One can need anything from 64 KiB to 200 MiB, so the cap is either useless or idle |
| Wait for memory wherever it is needed | Transactions that each hold some would wait for each other |
| **Never wait while holding.** A transaction that is refused memory is thrown away, waits for twice as much, and runs again | Transactions could already run twice. A new command needs no care: `Put`, `Get` and the reply are what is metered |

These were weighed by reasoning, and only the last was built. A request, its reply and its work are claimed in that order, and each
kind leaves a quarter of the share to the next. Otherwise open transactions could fill the share, and none could run its `EXEC`.
The 64 KiB that each connection was promised came to 2 GiB on a full host, so it is now 8 KiB. A tenant that is short is read 4 KiB
at a time, since it must still be able to send what frees memory.

In one run of `tests/e2e/test_floods.py` the `SETRANGE` and `KEYS` floods peaked at 446 MiB, and floods of every command at 641.

Three guesses were wrong. Half of a host's spare descriptors seemed a fair share, but at a limit of 20,000 that refused a tenant's
10,000 connections, so it is three quarters. A writer that was waiting to be read still claimed memory for its whole request, which
those ahead of it needed. And memory that seemed to be kept by the allocator after a flood was in use: the host went on answering
the pipelines of clients that had gone.

## Time

All of a tenant's work is charged to one line, in estimated bytes or in measured time if that is more. Before, a transaction yielded
by its own count of reads, so 300 of them made one turn of the loop 300 times as long.

`KEYS` held writers because any write made it run again with the writers shut out. Paging it as `DBSIZE` is paged would have given up
its one moment, and a snapshot would have needed versions in the memtable. Instead it notes the writes that are logged meanwhile, and
lays them over what it found.

`--max-ops` is charged only the estimate. A process that is preempted for 5 ms would otherwise cost a small tenant seconds of its limit.

## What it gave

A quiet tenant's write p99 beside each flood, over its p99 alone. These are `neighbours` and `quota`, with windows of 3 s: the median
and range of three alternated runs on 32 cores.

| flood | 27fa33d | with shares | the flood's speed, against 27fa33d |
| --- | --- | --- | --- |
| small `SET`s | 1.64 (1.26 to 1.74) | 1.46 (1.32 to 1.52) | 1.1 |
| `KEYS` | 23 (22 to 24) | 1.60 (1.56 to 1.68) | 1.1 |
| long `RANGE`s | 89 (80 to 105) | 13 (5 to 19) | 0.65 |
| `GET`s of 15 MB | 807 (664 to 839) | 14 (13 to 18) | 0.57 |
| `APPEND`s to 15 MB | 124 (86 to 208) | 135 (129 to 166) | 1.0 |
| `SET`s of 16 MiB | 252 (222 to 321) | 582 (236 to 734) | 0.47 |
| `DELRANGE`s | 2.3 (2.3 to 4.6) | 94 (82 to 117) | 0.66 |
| at `--max-ops 2000`: small `SET`s | 1.38 (1.24 to 1.77) | 1.43 (1.39 to 2.71) | 1.0 |
| the same: `EXPIRE`s of 1 MiB | 7.2 (7.1 to 14) | 2.5 (2.0 to 2.9) | 0.02 |
| the same: `SETRANGE`s of 1 MiB | 15 (7.4 to 15) | 12 (11 to 12) | 0.03 |
| the same: `APPEND`s to 15 MB | 197 (165 to 306) | 53 (53 to 53) | 0.17 |

The aim was 1.5, and only one design was tried. Turns can't cut a single large value: it is copied, summed, sent and synced whole, in
turns of up to 250 ms. That needs entries that go through the log and the links in pieces.

`DELRANGE`s got worse, with turns of 100 to 250 ms. Ranges now count for the memory that their flush takes, so there is a flush about
every second, and a flush copies and joins its ranges on the loop. At 27fa33d the window probably ended before the first flush. Floods run one after another on one cluster, so the later ones also meet what the earlier ones left.

In one run of `fast-writer`, on a busy machine with its data in memory, loads of 1 KB and 1 MiB values met no error, and one of 16 MiB
values met 15. On a disk that others were saturating, an earlier build met hundreds: one such write can outwait 1.5 s by itself.

The same runs as the floods' compared serving, though with every other change since 27fa33d in them:

| | 27fa33d | then |
| --- | --- | --- |
| SETs a second, one database | 42,900 (38,900 to 44,800) | 38,400 (33,900 to 42,400) |
| the same, pipeline 16 | 329,000 (307,000 to 404,000) | 283,000 (280,000 to 345,000) |
| SETs a second, 24 databases | 43,000 (38,000 to 48,100) | 42,100 (41,100 to 44,000) |
| the same, pipeline 16 | 420,000 (365,000 to 460,000) | 414,000 (394,000 to 428,000) |
| GETs a CPU-second, cached | 68,500 (63,200 to 70,800) | 63,800 (63,100 to 73,000) |
| the same, pipeline 16 | 360,000 (357,000 to 376,000) | 298,000 (272,000 to 324,000) |
| GETs a CPU-second, a tenth cached, pipeline 16 | 43,600 (38,500 to 44,500) | 51,600 (40,300 to 53,600) |

Only cached, pipelined GETs fell by more than the runs differ. How much of that is the meter's is not known.
