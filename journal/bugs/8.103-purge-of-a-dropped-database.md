# 8.103: `db purge --wait` on a dropped database returned too soon

**Found by** a sweep of the simulation: seed 803892 on ba63e99 failed with "db purge --wait overlooked a namesake".

**How it showed.** A purge raced with a drop of the same name. It said that it was done while one host was still a holder, and was erasing its replica. That database was
empty, so no tenant's bytes were on that disk. But the trace led to a case in which they are: if the operator's clock is slow, the purge was "done" while a host that was away
had all of the data, and it would sign a receipt for the time of that clock.

**Cause.** Only an *earlier* database of the name was waited for until it had no holders. If the dropped one was the latest, it was treated like a live one: each holder had to be purged
through the time of the request. A holder with no data is, at once. And that time was the operator's alone, since the clocks that outvote it are the members', and a dropped database has none.

**Fix.** A dropped database is purged when it has no holders, whether or not its name has been used again. The simulation's check was right, and is unchanged.

**Tests.** `ADroppedDatabaseIsNotPurgedByAnOperatorsSlowClock` and `NorUntilAHostThatHasNoDataHasErasedItsRecordToo`, in `tests/admin/purge_claims_test.cc`.

**Cost.** The command also waits for each host to tell the catalog that it has erased its replica, as `db drop` does.
