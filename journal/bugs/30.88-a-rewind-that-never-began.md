# 30.88: a rewind that never began, and never gave up

**Found by** a test of the system's limits, by a model that had not written it.

**How it showed.** With 1,024 partitions and a store that took 100 ms, `db rewind` said "it is uploading" for as long as anyone wrote, whatever its `--timeout`.

**The cause.** Each try waited 5 s for a mark that began after it, and a mark took 10 s. The message had the bytes that the whole host had sent, which passed for progress.

**The fix.** From format 7 a try may wait longer, while a slow store is all that it waits for. The message counts only that database's parts, and only while it needs a snapshot.

**What it costs.** A primary that falls silent in such a try may be waited for half of `--timeout`.

**What is left (31.61).** Such a rewind now begins, and then gives up: its switch must fit in 12 s, after which primaries may end the stop of their writes. On real processes it gave up sooner still, after 215 s at
`--timeout 60s`, while waiting for the first snapshots of its copy. With a store that answered at once it took 40 s, and 48 s in 0.6: one run each, on a busy machine.

**The test.** `SlowPrimary.LetsARewindBeginAndGiveUp`.
