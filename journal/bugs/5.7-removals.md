# 5.7: a full disk refused to remove members

**How it showed.** On a full disk, or past the quota, `LPOP`, `HDEL`, `SREM` and `ZREM` were refused, so a queue could not be drained. So was every script.

**Cause.** Any put was refused, and a removal stores the collection's head again. Scripts were refused by their name.

**Fix.** `Quota::Vet` alone decides, by weighing what a transaction wrote against what that replaces. The first fix weighed the text that `EVAL` keeps too, and so still refused a script that removed a small member.

`XREADGROUP`, `LMOVE`, `EXPIRE` and `RENAME` are no removals, and were still refused. They, and overwrites that are no larger, now draw on an [allowance](../../docs/engine.md#quotas),
which is measured in the bytes that the files have really grown by. So it comes back as old copies are reclaimed. A script that calls only such commands is judged as they are.

**Test.** `tests/host/removals_test.cc`, `tests/e2e/test_collections_in_trouble.py`.

**Cost.** A write that will be refused now runs first, and reads the values that it would replace. The databases on a full disk may take half of the room that is kept for writes on their way.
A new primary starts a new allowance. A script that adds data as it takes a job, as BullMQ's do, is still growth.

**Rejected.** Taking every write that leaves the data no larger, with no allowance. `EXPIRE` of a large value could then be repeated until the log had no room.
An allowance that removals pay back: `XCLAIM` and `XACK` could then feed each other for ever.
