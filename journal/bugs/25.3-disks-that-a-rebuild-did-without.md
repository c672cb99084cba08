# 25.3: nothing named the disks that a rebuild had done without

**How it showed.** All three hosts of a database were silent at `catalog rebuild --accept-loss`, and were then removed. `doctor` and `purges` named none of them, though their disks had the whole database.
It had been seen once. It shows every time if no database that the rebuild put back is left to list.

**Cause.** There were three.

| report | why it was silent |
| --- | --- |
| the warning that databases may be out of sight | It went by the silent hosts in the directory, and a removal takes a host out of that. The rebuild's mark for the host stayed, and nothing read it |
| the rows of `purges` | They name a removed host only for a record that may have lain there. The lost database has no record, and a new one of its name has never been there |
| `doctor` | It named former folders, and no removed host at all |

**Fix.** The mark counts after the removal, until `host remove --wiped` clears it. `purges` warns, and every purge and receipt names those disks. `doctor` warns of any removed host whose disks may have data.

**Rejected.** Leaving `status` incomplete until the wipe. An operator may have to keep such a disk, and the deadlines of every other database would read as at risk meanwhile.

**Test.** `test_the_hosts_that_a_rebuild_did_without_are_named_until_they_are_wiped`, in `tests/e2e/test_recovery.py`.
