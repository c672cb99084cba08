# 23.150: `db verify` passed a restore that had no data

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** After a restore was cut off, `db verify` exited 0. `why` spoke of a failover and sent the operator to `doctor`, which sent them back.

**Cause.** Replicas with no files have no damage and agree. `why` had one remedy for every database whose hosts answer.

**Fix.** `db verify` fails for a copy that has yet to get its data, and `why` says to run the restore again. It costs nothing.

**Why it was missed.** Tests repeat a restore that was cut off before they look at it.

**Tests.** `OutcomesTest.ARestoreWithNoDataDoesNotVerify` and `AdviceTest.ARestoreWithNoDataIsToBeRunAgain`.
