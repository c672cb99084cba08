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

`neighbours` was run only on a machine that was three times overloaded, once, where the quiet tenant's write p99 alone was 7 ms. That
flatters the ratios. Beside it were long `RANGE`s at 1.3, `DELRANGE`s at 1.8 and `SET`s of 16 MiB at 5.3. The aim is 1.5.

Sampling each turn of over 2 ms found these still:

| turn | the loop's own time |
| --- | --- |
| a memtable's table of keys doubles | up to 9 ms |
| mimalloc gives pages back | 3 to 7 ms |
| a loop that is late lets out eight parts at once, into fresh memory | up to 10 ms |
| `RANGE` copies a large value, and so does a host that forwards one | by its size |
