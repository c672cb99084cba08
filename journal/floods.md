# Floods: memory that was in no budget, and values too large for a turn

It follows [sharing a host](sharing-a-host.md), which gave each tenant an account and a line.

## Memory

With `--memory 64MiB --cache 64MiB` the manual allows a host 736 MiB. `test_floods.py` failed at 767, and at 822 when run again. The
flood that it named, a tiny `EXEC`, was not the cause. Heap profiles, taken with jemalloc in mimalloc's place, found these:

| what | held | now |
| --- | --- | --- |
| large blocks that mimalloc kept for the thread that had taken them | about 300 MiB: the same floods peaked at 878 with it, and 590 with jemalloc | shared among threads, within a limit |
| a job's next two sections from each of its runs, 16 MiB each | 200 MiB on the host, and 240 on the worker for six runs | a large value has a section to itself, and is fetched when its key leads the merge |
| a flush's scratch copies of its largest value | 80 MiB | freed after each block |
| a checkpoint's copies of the unflushed writes | 112 MiB for 48 | one copy |
| the queued writes of clients that had gone | a minute of work, which carried each flood into the next | dropped 1 to 2 s after a reset |

| the allocator | why not, or why |
| --- | --- |
| jemalloc with one arena | It worked, but a process hangs at its start under libfaketime, with which clocks are tested |
| Map each large block | Not built: a cache of 200 KB values could pass the kernel's limit on mappings |
| **Keep large freed blocks in one list, and drop their pages before mimalloc has them** | Small allocations stay as they were |

In seven later runs, with several seeds and on a machine that was three times overloaded, a host peaked at 367 to 515 MiB and a worker
at 115. The file took up to ten minutes, and now takes two.

Making copies gradual, below, brought the peak back to 693: sixteen resting `APPEND`s each held a block that the cache had let go of.
A transaction now pays for the last large value that it read.

Jobs still have no budget in common on a host. Each holds about 64 MiB if its values are the largest, and a tenant with many slices
can run several.

## Large values

A value of 16 MiB was copied seven times on the primary's loop, mostly into fresh memory, and was then one write to the log and one
message on each link. Under load the turns added up to a second's silence, and the host was deposed.

| option | why not, or why |
| --- | --- |
| Let a tenant with neighbours write large values only rarely | To touch under 1% of their requests it would get one in 3 s |
| Cut records inside the log, and frames inside the channel | Two mechanisms. Checkpoints and a database's later records would each have to know of a half-written record |
| **Cut the entry.** Parts are ordinary entries, and only a new primary joins them | Nothing below the primary changes |

Only the last was built. Parts go by the clock, one in each millisecond, and not one for each commit: with 20 ms between zones the
largest transaction would have passed its time limit. At first only tenants that were connected to the host counted as neighbours. A
test in which the neighbour was led by another host showed that sharing the log is enough.

Copies go 64 KiB at a time, and a large block is decoded on another thread. So are a flush's range deletes, which the loop copied four
times. A host that forwards a large value still sends it whole.

`--max-ops` is still charged the estimate of a command's time, not the clock.

## What is left

A neighbour's write p99 over its p99 alone fell from 94 to 4.1 beside `DELRANGE`s, from 135 to 4.7 beside `APPEND`s, from 582 to 7.1
beside `SET`s of 16 MiB, and from 13 to 3.2 beside `RANGE`s. Beside small `SET`s it rose from 1.5 to 2.0. The earlier figures are from
another run. [The manual](earlier-figures.md#a-quiet-tenant-beside-a-flood) has the ranges. Only `KEYS` is within the aim of 1.5.

One database is still served more slowly than by 27fa33d. Profiles of pipelined `GET`s and `SET`s on one thread, on a loaded machine,
showed no cause. How much of the difference comes from desks was not measured.

Sampling each turn of over 2 ms found these still:

| turn | the loop's own time |
| --- | --- |
| a memtable's table of keys doubles | up to 9 ms |
| mimalloc gives pages back | 3 to 7 ms |
| a loop that is late lets out eight parts at once, into fresh memory | up to 10 ms |
| `RANGE` copies a large value, and so does a host that forwards one | by its size |
