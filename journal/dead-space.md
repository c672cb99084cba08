# Finding dead space

**Problem.** Nothing started a job because data was dead. With 95% of a database deleted, or 2 GB of keys expired, each
replica kept over 1 GB until the weekly rewrite, and a database at its quota stayed refused for days.

| option | why not |
| --- | --- |
| counts in each run's summary: tombstones, and first and last expiry | An overwrite looks like a new key. A tombstone does not say how large the value was: 20 deleted values of 100 KB among 4,000 small keys are 0.5% of the entries and 98% of the bytes. A range delete has no count at all |
| a sketch of each run's keys, to estimate overlap | Workers copy blocks whole, without reading their keys, so they could not make it. It also counts keys, not bytes, and is no help for files that exist already |
| look up the old value at each write | It makes every blind `SET` a read |
| **draw stored bytes at random, and look each one up** | chosen |

These were weighed, not built. A sample judges all four ways of dying with the read path that already exists, needs no new
format, sees deletes that are still in the memtable, and says when keys will expire, so an idle database sets one timer.
With 128 samples its error is under 4.5 points. A slice is rewritten at 40% dead, which leaves two such errors before the
promised 50%, and a database that stays over 40% is looked at again.

Summaries still spare the reads: a slice of one run with no tombstone and no expiry is alive without looking.

A first idea counted any unflushed overwrite as dead. A hot set of 20 MB, which a memtable absorbs, would then have been
rewritten every ten seconds for no gain, so only an overwrite by a much smaller value counts.

`make bench BENCH=dead-space`, once on a busy machine: after 95% of 1 GiB died, the files were under twice the live data plus 32 MiB in 7 to 18 s,
by the way of dying, and a database at its quota took writes again after 5 s.

## At the quota

Refusing `EXPIRE` at the limit would take away one way of getting under it, and allowing it let a loop log without bound. It
gets a quarter of the quota as room. `DELRANGE` had the same hole, by its bounds. Refusing it would break clean-up scripts,
so at the limit a range that covers no live key is answered and not logged.

## Short retention

Series that live for 0.15 of an interval cost the pool mostly merges. `make bench BENCH=retention` gives its input for each byte sent,
by how many memtables of data are alive at once. The periodic rewrite accounts for 0.15.

| | 4 | 8 | 16 | 30 | 48 | files over live data | runs in a slice |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 27fa33d | 1.26 | 2.09 | 2.19 | 2.93 | 2.98 | 1.6 to 2.5 | 4.5 to 7.4 |
| reclaiming, and dropping runs that have wholly expired | | 2.74 | 2.42 | | 3.51 | 1.3 | 3.7 to 6.1 |
| **and the three rules below** | 0.32 | 0.32 | 1.19 | 1.33 | 1.63 | 1.0 to 1.2 | 4.0 to 8.6 |

The guess that dropping expired runs would be enough was wrong: it made the pool's load worse. Hardly any run expired whole, because every
merge and every reclaiming rewrite tied the oldest values to the newest, and the result was 40% dead again two thirds of a lifetime later. So:

1. If the dead bytes are expired values in the oldest run, only that run is sifted.
2. A run is not merged with one that has over twice as long to live.
3. Runs that will expire within an interval pile up to 10 before any is merged.

The price is the third rule's: a read may ask up to half as many runs again. "Drop expired runs and idle tombstones without a job" is the
middle row.

A fourth rule came later, in fa289a5. On a tight pool the first rule fed on itself: a run was sifted moments before it would have lapsed, and while its job waited no run
could lapse. So while writes go on, a run that is expiring steadily is left to go whole, if that is within an interval.

| | 4 | 8 | 16 | 30 | 48 | files over live data | runs in a slice |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **all four** | 0.19 | 0.17 | 1.14 | 1.19 | 1.54 | 1.1 to 1.3 | 4.1 to 8.5 |

With 16 and 48 memtables that is 0.52 of 27fa33d's, just short of half. What is left in the first two columns is the periodic rewrite. A slice whose runs are all newer than some time
is purged through it without one. That was not built: it needs a time for each run, and a mistake would be a false claim of a purge.
