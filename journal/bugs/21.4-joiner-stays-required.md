# 21.4: every request waits for good for a slow host that is not in sync

**Open,** and no fix has been tried. **Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** One step: the primary's links get a delay of 0.6 s each way. It is deposed in 2 s, and writes are fast. From 6 s on, every write on the two sound hosts takes 1.2 s, to the end of the run (56 s). `db show` has the slow host out of sync all the while.
- **How bad.** Late, for as long as the fault lasts. One ordinary fault is enough.
- **Promise.** S3.
- **Cause.** `Membership::Enlist` makes it `required`, and notes it in `joining_`. It then says `leaving`, before the swap. `NextInSync` adds it and erases it again as spare, so there is no change to make. `Step` keeps a joiner `required` while it is `sound()`, and never looks at `leaving`. So commits and confirmations wait for it, off the record. (From the code; the timing fits.)
- **A cure.** In `Step`, let go of a joiner that is leaving, unless `Blocked()`.
- **How often.** 3 of 3 single tries, and 4 of 4 runs of the test. The control, at 0.3 s, holds.

**Test.** `test_writes_wait_for_ever_for_a_joiner_that_has_stepped_aside` in `tests/known_issues` is expected to fail.
