# 2.14: a script took an old cursor for its own

**How it showed.** A script that had scanned, and was given an earlier run's cursor, went on from the wrong place. The scan ended early, with no error.

**Cause.** Cursors were 1, 2, 3 in every run.

**Fix.** They count from a random number, of 14 digits at most, so that `tonumber` and `tostring` keep them whole.

**Test.** `test_a_cursor_from_another_run_is_refused`.

**Cost.** None.
