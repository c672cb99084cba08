# 22.91: a pop of what was just pushed made room at the quota

**Found by** a test of the fix for [22.41](22.41-growth-past-the-quota.md), by a model that had not written it. No release had it.

**How it showed.** A block pushed 500 KB, popped it, and deleted a small key. The next filed a job of 1 MB. With a quota of 1 MiB, the database grew to 101 MB.

**Cause.** Every pop made room for twice its size, wherever its elements had come from. So did one of elements that an earlier block had traded for a filed job.

**Fix.** At the limit, a transaction that both adds and pops makes room only by what it removes on balance.
And whatever pops there were, their room ends once the files hold three times the least that they have held at the limit, plus the allowance. That is enough to file everything that the database had, with nothing reclaimed.

**Cost.** Such a transaction reads the keys that it deletes, at the limit only.

**What is left.** A tenant that means to can reach that bound, and a new primary measures it afresh, as it does the allowance.

**Why it was missed.** The tests popped only what was pushed below the quota. The simulation and the audit don't try to outgrow one.

**Tests.** `WorkersAtTheQuota.MakeNoRoomByPoppingWhatTheyPush` and `MakeNoRoomWithoutEndByJobsThatGoRound` in `host_test`.
