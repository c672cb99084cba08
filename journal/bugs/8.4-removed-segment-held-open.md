# 8.4: a log was called purged while a stuck call held a removed segment open

**How it showed.** In the simulation, a host's `purged_through` passed a value that was still in a removed segment of its log.

**The cause.** The checkup asks whether the current segment is still the file at its name. That one call stuck, and kept the file open. The log
moved on, removed the segment and forgot its records.

**The fix.** The look holds the permit for changing the log's span, so no segment is disowned until it has ended.

**The test.** `OpenSegment.IsNotCalledPurgedWhileAStuckCheckupHoldsIt`.

**The cost.** A checkup may wait up to about 2 s while a spare segment is made. Not measured.
