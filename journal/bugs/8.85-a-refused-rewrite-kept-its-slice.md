# 8.85: a refused rewrite kept its slice for hours

**Found by** a review of the fix for [6.12](6.12-scattered-writes.md), which caused it.

**How it showed.** At an interval of a week, `db purge` could wait for hours for one slice, and a rewrite could start 100 minutes after `pool pause`.

**Cause.** In a rush, a refused rewrite kept its inputs and asked again, for half of the allowed lateness. That is 4 hours, in waits of 10 to 100 minutes. It looked for a pause only after it had asked.

**Fix.** It gives its inputs up if the next wait would end over 7 s after it began, and looks for a pause before it asks.

**Tests.** `Rush.AnErasureDoesNotWaitLongForIt` and `ItDoesNotStartOnceThePoolIsPaused`.

**Cost.** At long intervals a refused rewrite needs another round of the editor, as it did before 6.12.
