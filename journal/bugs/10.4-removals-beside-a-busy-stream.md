# 10.4: removals of other keys stalled beside a busy stream

**Found by** a tester of the fix of [9.951](9.951-readers-of-two-streams.md), which caused it.

**How it showed.** Beside 40 blocked readers and 16 producers of a stream, an `UNLINK` of 500 other keys, or a `FLUSHDB` of another family, took 0.5 s every time.

**The cause.** Both gave way at every key of the database. That fix made them wait for readers that were woken later too, and at a busy stream some always have been.

**The fix.** `DEL` and `UNLINK` give way only at their keys, however many. `FLUSHDB` does so only in its family.

**The test.** `Precedence.RemovalsOfOtherKeysDoNotWaitForAStreamsReader`.

**The cost.** None. A command that does remove a busy stream may still wait for its half second.
