# Seeking past dead keys

**Problem.** A pop (`RANGE ... LIMIT 1`, `DEL`) from a queue of 100 jobs went from 0.1 ms to 270 ms after 4 million jobs, and failed from 40 million.
A flush kept each job's tombstone, because the queue lay between other keys, and every pop walked them all.

| option | what it leaves |
| --- | --- |
| Drop tombstones that hide nothing, in the flush | The memtable's, up to 400,000, in every pop; and all those of a queue that is deeper than a memtable |
| A merge that a slow scan asks for | The same memtable, and a job for each flush |
| Remember the dead stretch that a scan has crossed | A new primary's first pop crosses it again |

The first and the last are both used: the last makes pops flat, and the first bounds that one slow pop by a memtable. The second was not built.

A gap is about keys and not about files, so no flush or job has to maintain it. It is learned from a view that may be out of date by the time
the walk ends, so the memtable is checked for puts since. A transaction's own deletes never count, since they may not be logged.

Asking the older runs' filters about each tombstone was the first idea for the flush. That is a lookup in every run for each of 400,000 keys. One
cursor that skips forward proves a whole stretch empty with one block, and gives up after eight blocks that gain nothing.

`make bench BENCH=queue`, once each on a busy machine: the median pop after 4 million jobs took 0.16 ms, against 250 ms at 27fa33d and 0.15 ms with no
history. The first pop after 3 million jobs that nobody scanned past took 122 ms, against 562.
