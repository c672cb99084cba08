# 9.52: `INFO keyspace` failed while a family was being added

Seen by a tester of clients.

**How it showed.** It got `TRYAGAIN column family 1 is not ready yet`.

**The cause.** It counts every family in the primary's record, and a new one opens only with the next epoch.

**The fix.** A family that is not open yet counts as empty, which it is.

**The test.** `RightAnswers.InfoCountsTheKeysWhileAFamilyIsBeingAdded`.

**The cost.** None.
