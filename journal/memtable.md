# The memtable, and what a command costs

## The problem

One loop thread has to take 400,000 pipelined SETs a second, with parsing, the log and two backups:
2.5 us each for everything. Scans and rewrites need the unflushed keys in order.

## The choice

An ordered structure makes every SET pay several cache misses for an order that most databases never
ask for. So the memtable is a hash table of pointers into the logged bytes. A flush sorts the keys once,
on another thread. A B-tree of the keys is built only when a scan or a rewrite asks, 512 keys to a turn
of the loop. An ordered memtable was not built for comparison.

## Measured

Three hosts on one machine, `redis-benchmark -P 16 -c 64 -d 100 -r 5000000`. The machine was
oversubscribed (load 40 to 150 on 32 cores), so these are CPU times of the primary's loop thread, and
only figures from the same row can be compared.

| | before | after |
| --- | --- | --- |
| SET, three pairs of runs side by side | 2.42, 2.31, 2.71 us | 2.12, 1.96, 2.44 us |

In the first profile the engine's two costs were the hash table's cache miss (8%) and the flush
copying writes into batches for the compressing thread (6% in misses alone). "After" fetches the cell
when the command is parsed, lets the other thread read the writes where they lie, and frees the flushed
memtable there too. What remains on top is the kernel.

A GET of a random key among 4 million, all cached, cost 5.3 us with 9 runs in the slice and 2.8 us
after a rewrite left one: about 0.3 us for each run, nearly all of it waiting for memory.

**Tried and dropped:** finding every run's filter first and fetching them all ahead, so that those
waits overlap. With 6 or 7 runs, 12 pairs of timings in one process averaged 7% less, and single pairs
ranged from 28% less to 12% more. That did not pay for 45 lines. Searching the block that has the key
costs more than all the filters do.

Merging a slice because it is being read much, as LevelDB does, would remove the rest. It was not
tried: it spends the pool, which is what the fleet is short of.

## Size and scale

In the simulator, an idle engine with three families and a file in each takes 5.3 KiB of heap with its
files' records, and 20 us to start. One periodic rewrite of a 5 KB slice costs the host and the worker
together 41 us in a database of 625 slices, and 145 us in one of 6,242. The profile puts that growth
in the simulated disk, which adds up every file's size for each write.
