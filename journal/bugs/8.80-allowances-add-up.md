# 8.80: the allowances of many databases used up a full disk

**How it showed.** Forty tenants overwrote their own keys on a full disk. Its reserve ran out, deletes failed, and it did not recover.

**Cause.** The fix of [5.7](5.7-removals.md) gave each database an allowance, and nothing bounded their sum.

**Fix.** The disk does. Once half of the room for writes on their way has gone, its host says so with its condition, and only removals are taken. Overwrites get no allowance
on a full disk, or they would soon leave none for queues. No single write may be larger than the allowance.

**Test.** `tests/admin/crowded_disk_test.cc`.

**Cost.** One field in a heartbeat, from format 3. Before that, a database with a backup on a full disk takes only removals.
