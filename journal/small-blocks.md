# One small read for a lookup

## The problem

A cold `GET` read 15 KB in 1.55 reads. A block held 16 KiB of entries, and a decoded index took 43 GB for each TB of 100 B values, so index pages were always being evicted by rows.
Of a block's 375 bytes of index, 168 were its filter, 96 a decoded line, 55 the stored line, and 56 a cache slot and a search key.

## The file

| option | bytes read | cost |
| --- | --- | --- |
| keep blocks of 16 KiB | 8.5 KB if values compress to half; 16.5 if they don't | misses the aim of 6.2 |
| checksums for parts of a block | about 4.5 KB | a second kind of check, and no help for packed blocks. Not built |
| pad blocks to whole pages | 4.1 KB | an eighth of the file with 1 KB values. Not built |
| **blocks of about 4 KiB as stored, read in 512 B sectors** | 4.6 KB, measured | twice as many index lines |

A writer learns how well its last few blocks compressed, and sizes the next by that. So text that shrinks fourfold keeps its blocks of 16 KiB, and loses no compression.

Index lines travel to the worker and back to each replica, so twice as many would make rewrites dearer. A terse page leaves out offsets and shared prefixes.
I guessed that this would be enough. With 1 KB values and a tenth changed, a rewrite still sent 17% more. Most of that was rounding: a filter of eight keys took two words.
It now takes one, and is wrong about 3% of the time, by arithmetic. A test holds the bytes sent to within a tenth of the old layout's. The benchmark's files grew by 0.7%.

Old files are converted from their skeletons, so no value of a loose file travels. A packed file goes through the worker once.

## In memory

The cache keeps a map of each section: 16 bytes for a block's checksum, end and count, and the few bytes of key that set it apart. It is made from the index page, so nothing new is stored, old files
gain too, and it can name no key that the file lacks. The whole checksum stays, so a misplaced block is found as before. Only cached blocks have a slot.
With a cache of 0.8% of a file of 100 B values, 5,000 lookups make under 5,100 reads (`SmallBlocksTest`).

Filters for such values would take 19 GB for each TB. The plan was to drop the oldest run's, which makes every absent key cost a read. Instead a section's filters are a page of their own,
which counts as used only when it spares a read. They leave while every key is found, and come back after one that is not. Nothing needs to know which run is the oldest.

Index pages have their own clock. One clock with 16 lives for an index page would be simpler, but one eviction could then take 16 laps of millions of pages.

## What it costs

One thread and one loose run of 40 MB of values, all in memory, with no system calls. A cell is old, then new: the best of six alternated runs, and in brackets the worst. The machine was busy.

| | 100 B values | 1 KB values |
| --- | --- | --- |
| a cached lookup, ns | 318 (602), 369 (698) | 216 (323), 280 (513) |
| a lookup with a tenth cached, ns | 2,593 (4,508), 1,584 (3,092) | 1,245 (2,598), 1,147 (2,060) |
| a rewrite with a tenth changed, worker and host together, ms | 43 (63), 46 (69) | 18.8 (25.6), 20.0 (28.6) |
| bytes that it sends for each stored | 0.303, 0.304 | 0.074, 0.072 |
| the file, MB | 27.18, 27.21 | 21.04, 21.06 |

A cached lookup follows two more pointers, and lost about 60 ns of a pipelined `GET`'s 2 µs or more. Leaving out the map's prefetch made that slightly worse.
