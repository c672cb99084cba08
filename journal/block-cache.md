# A cache with no table

**The problem.** A host has too many runs to keep their indexes and filters in memory, so a lookup
passes through three cached pages: the root, an index page and a block. A GET has about 3 us in all.

**The design.** A hash table would cost three probes for each run, and a closed run's pages would
linger in it. Instead, whatever names a page has a slot for it: the run for its root, and each index
page for its children. The cache is only a CLOCK list of full slots and a count of bytes. Evicting
a page frees its children, and closing a run frees all of its pages. I did not build the hash table to
compare.

**What I got wrong.** I guessed 300 to 500 ns for a cached lookup. With 20,000 keys it was 290 ns, but
uniform lookups among a million took 2,100 to 2,260 ns: bound by dependent cache misses in binary
searches over string views. An index page now searches an array of eight bytes from each key, and a
block prefetches its keys before the search (0da4275).

| 100 B values, uniform keys, one process, no system calls | before | after, two runs |
| --- | --- | --- |
| 20,000 keys, cached | 290 ns | 220 and 280 ns |
| 1,000,000 keys, cached | 2,100 ns | 970 and 1,260 ns |
| 1,000,000 keys, cache a tenth of the file | 4,000 ns | 4,300 and 4,400 ns |

A miss checks and decodes a whole 16 KiB block, and got no faster. The machine was a busy, shared VM. [Rows](requests.md) came later.
