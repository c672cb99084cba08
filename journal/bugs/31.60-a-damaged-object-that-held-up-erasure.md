# 31.60: a damaged object that held up erasure

**Found by** reading the sweep, while the simulation's store was being taught to damage objects.

**How it showed.** With a damaged mark, `db purge --archive` never ended. While a damaged snapshot was the oldest, no file was deleted, and `purges` said "unknown".

**The cause.** A sweep reads the oldest snapshot and some marks to learn what they need, and gave up if it could not.

**The fix.** A damaged one leads to no moment, and so needs nothing. The sweep goes by the next that it can read.

**What it costs.** A listing of the marks for each damaged one that a sweep meets. A damaged snapshot that someone later repairs by hand may have lost its files.

**The tests.** `Chained.ADamagedSnapshotHoldsUpNoErasure` and `Chained.NorDoDamagedMarks`.
