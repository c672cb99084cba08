# 5.7: a full disk refused to remove members

**How it showed.** On a full disk, or past the quota, `LPOP`, `HDEL`, `SREM` and `ZREM` were refused, so a queue could not be drained. So was every script.

**Cause.** Any put was refused, and a removal stores the collection's head again. Scripts were refused by their name.

**Fix.** `Quota::Vet` alone decides, by weighing what a transaction wrote against what that replaces. The first fix weighed the text that `EVAL` keeps too, and so still refused a script that removed a small member.

**Test.** `tests/host/removals_test.cc`.

**Cost.** A write that will be refused now runs first, and reads the values that it would replace.

**Rejected.** Taking every write that leaves the data no larger. `EXPIRE` or `LMOVE` of a large value could then be repeated until the log had no room.
