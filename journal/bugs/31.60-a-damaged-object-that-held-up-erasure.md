# 31.60: a damaged object that held up erasure

**Found by** reading the sweep, while the simulation's store was being taught to damage objects.

**How it showed.** With a damaged mark, `db purge --archive` never ended. While a damaged snapshot was the oldest, no file was deleted, and `purges` said "unknown".

**The cause.** A sweep reads the oldest snapshot and some marks to learn what they need, and gave up if it could not.

**The fix.** A mark that fails three reads leads to no moment, and the sweep goes by the next.

**What lost (31.161).** Going by the next snapshot too. A test of these fixes, by a model that had not written them, showed that one wrong read then deleted the sound files of the oldest moment. That was undone.

**What is left.** So a damaged snapshot still holds up the files of earlier ones until it is due itself, or an erasure is asked for. `purges` says "unknown" meanwhile.

**What it costs.** Three listings of the marks for each damaged one that a sweep meets.

**The tests.** `Chained.DamagedMarksHoldUpNoErasure`, `Chained.ADamagedSnapshotKeepsItsFilesUntilItIsDue`, and the expected failure after it.
