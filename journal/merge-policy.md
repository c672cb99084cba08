# Which runs to merge

## The problem

Merges share the pool with the rewrites that keep deadlines, so they should write little: half of what
levelled RocksDB does, with the same memory. Against that, each run in a slice adds a filter to every
lookup.

`tools/write_amp` loads every key once and then overwrites four times as many, with Zipf's skew: 16 B
keys, 100 B values, no compression. It counts what flushes, folds, merges and splits write, for each
byte sent. All sizes are scaled down together, with a slice always 16 memtables. Neap's side runs in the
simulator. Both sides finish their background work between batches.

## Policies tried

Two million keys, one seed. Each cell is bytes written while overwriting, and the mean runs in a slice.

| policy | 55 memtables of data, skew 0.99 | 55, skew 0.8 | 220, skew 0.99 |
| --- | --- | --- | --- |
| merge the whole slice past 8 runs | 8.72, 4.5 | 9.91, 4.1 | 34.57, 4.6 |
| the same past 12 | 5.98, 6.5 | 6.94, 6.6 | 23.22, 5.5 |
| past 8 runs, the newest while the next is no larger than their sum | 1.47, 6.7 | 2.30, 6.3 | 1.96, 7.0 |
| the same past 12 | 1.40, 7.7 | 2.26, 7.4 | 1.96, 8.5 |
| the newest, once they total 2 times the largest; at most 12 runs | 1.73, 4.9 | 2.89, 4.6 | 2.26, 5.5 |
| 4 times | 1.24, 8.1 | 2.15, 6.9 | 1.86, 8.1 |
| **6 times** | **1.13, 8.8** | **1.95, 8.1** | **1.83, 8.7** |
| 8 times | 1.23, 8.8 | 1.95, 8.3 | 1.79, 9.0 |
| 10 times, at most 16 runs | 1.17, 11.3 | 1.77, 10.1 | 1.58, 11.3 |
| 6 times, and every flush folds all that fits in 4 MiB | 3.01, 5.9 | 4.49, 5.5 | 41.67, 3.5 |

Six it is: beyond that the cap on runs decides, and raising the cap buys about a tenth for a quarter more
runs. A factor of 2 would nearly halve the runs for 25 to 50% more bytes. That is the trade to make if
reads ever matter more than the pool.

The last row is the design as first written, "a flush folds in the newest runs while they total a few
MB". With many slices a flush adds a few KB to each, and rewrites megabytes to do so. Folds now follow
the merge policy; their size limit only decides whether the host or the pool does the work.

A smaller version of that mistake survived. Runs under 32 KiB were always folded, on the guess that so
little was free. With 880 memtables of data a flush adds less than that to a slice, as it does in
production with 8,000 slices, and the figure was 3.84, or 0.56 of RocksDB's. Folding unasked only up to
4 KiB, or when the whole slice is under 32 KiB, gave 2.33.

## Against RocksDB 11.8.1

`make bench BENCH=write-amp`, four million keys, one run. Each cell is Neap / RocksDB = the ratio.

| case | written, overwriting | written, loading | stored over live | runs for a lookup |
| --- | --- | --- | --- | --- |
| 55 memtables of data, skew 0.99 | 1.16 / 3.42 = 0.34 | 2.71 / 5.35 = 0.51 | 1.35 / 1.14 = 1.19 | 8.66 / 4.53 = 1.91 |
| 55 memtables, skew 0.8 | 2.00 / 5.47 = 0.37 | 2.71 / 5.35 = 0.51 | 1.41 / 1.15 = 1.22 | 8.04 / 4.53 = 1.77 |
| 55 memtables, uniform | 2.79 / 7.55 = 0.37 | 2.71 / 5.35 = 0.51 | 1.69 / 1.16 = 1.46 | 7.70 / 4.53 = 1.70 |
| 55 memtables, skew 0.99, in key order | 1.24 / 3.29 = 0.38 | 2.78 / 0.98 = 2.82 | 1.24 / 1.14 = 1.09 | 8.02 / 4.41 = 1.82 |
| 220 memtables, skew 0.99 | 1.66 / 4.95 = 0.34 | 3.32 / 8.58 = 0.39 | 1.24 / 1.10 = 1.12 | 9.21 / 4.54 = 2.03 |
| 880 memtables, skew 0.99 | 2.33 / 6.86 = 0.34 | 3.96 / 12.16 = 0.33 | 1.29 / 1.10 = 1.18 | 9.74 / 5.63 = 1.73 |

Overwriting costs 0.34 to 0.38 of RocksDB's bytes. The price is nearly twice the runs for a lookup, and
9 to 46% more space between periodic rewrites.

## Loading in key order

This is where Neap loses. RocksDB moves such files down without writing them, while Neap merged them and then split the slice.
Now a large flush that lies past the last key of its slice begins a new one (95f2c90). The ordered case again, one run each:

| a flush begins a slice after one of | written, loading | x RocksDB's 0.98 | written, overwriting | stored over live |
| --- | --- | --- | --- | --- |
| never | 2.78 | 2.8 | 1.24 | 1.24 |
| over half the slice size | 1.81 | 1.8 | 1.05 | 1.28 |
| over an eighth | 0.91 | 0.9 | 1.20 | 1.24 |

An eighth also saves the merge. But such slices are small enough to be joined, which rewrites some of them early, and a tenant
that only appends would waste that in every interval. So it is half. Loads at several places in one slice gain nothing.

A slice can now appear between two that are about to be joined. The join then fails, and is tried again alone.
