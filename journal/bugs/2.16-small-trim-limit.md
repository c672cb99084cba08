# A stream with a small `LIMIT` was never trimmed

**How it showed.** `MAXLEN ~ 10 LIMIT 50` left 2,000 entries.

**The cause.** A rough trim goes in steps of 100, and the limit was rounded down to none.

**The fix.** A limit under 100 is the step.

**The test.** `test_a_small_limit_still_trims_a_stream`.

**The cost.** None.
