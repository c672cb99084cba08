# 30.125: `purges` said "on time" beside an old disk

**Found by** a test of the limits that 0.6 admitted, by a model that had not written it. A host started on a disk from before an overdue delete, and died again. Version 0.5 said `unknown`.

**Cause.** The lateness of a silent holder goes by its noted time, which [nothing lowered any more](../proved-or-unknown.md).

**Fix.** When a replica confirms its record, it lowers its own noted time if its disk is behind that by more than the allowed lateness. The controller then forgets what it had seen, so that it does not raise the time again from memory.

**Test.** `OldDiskClaims.NorIsItOnTimeThenIfItsDeadlineHasPassed`.

**Cost.** One swap for each database of a disk that has gone back. A host that dies again before it reaches the catalog can't be told from one that stayed down. `purged_through` is null for both.
