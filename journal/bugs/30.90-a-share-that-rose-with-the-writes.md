# 30.90: A share that rose with the writes

**Found by** a test of limits by a model that had not written the engine.

96 databases with one writer each took every host past 5 GB, with a `memory` of 256 MiB.

**Cause.** A full host spared any database that held less than the average, and the writes of those raised the average. Nor did the size of a write count: a database that had just been flushed could always log 16 MB, and any number could pass the throttle before the first had logged.

**Fix.** *A share is of the limit, and a write is judged by what it would leave.* `Fullness::PressureOn` has the rule, for [followers too](../memory-plan.md). A large write is judged again just as it is logged. A database that has to wait is flushed, since only that brings it back under its share.

**Cost.** A host that is past `memory` slows more of its writers than it did.

**Test.** `PressureTest.ManyDatabasesTogetherKeepToTheHostsLimit`. The first load now takes 1.1 GiB, of the 1.4 that it was allowed.
