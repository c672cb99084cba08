# 31.22: a segment that stopped the archive

**Found by** a test of the archive by a model that had not written it.

**How it showed.** The store took a segment of 8 MiB, and its answer was lost. From then on the database was not archived: every try failed with "is not what was meant".

**The cause.** A segment that stops at its limit of size has the same name in each try, but the record and the clock of that try.

**The fix.** The name fixes the writes, so a sound segment under that name will do. If the object there is damaged, the chain ends, and a snapshot begins the next.

**What it costs.** One more get, in that case alone.

**The test.** `SlowPrimary.GoesOnPastASegmentWhoseAnswerWasLost`.
