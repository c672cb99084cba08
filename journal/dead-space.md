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

## At the quota

Refusing `EXPIRE` at the limit would take away one way of getting under it, and allowing it let a loop log without bound. It
gets a quarter of the quota as room. `DELRANGE` had the same hole, by its bounds. Refusing it would break clean-up scripts,
so at the limit a range that covers no live key is answered and not logged.
