# 14.3: `SPOP` slowed as it drained a set

**Found by** a test of applications, by a model that had not written the collections.

**How it showed.** After a tenth of a stored set of 200,000 had been popped, each pop cost 10 to 30 times as much.

**Cause.** Each look copied up to 8,192 deletes out of the memtable, to find 17 members in a file. Only live keys counted toward its limit.

**Fix.** A look at members copies at most twice as many deletes as it wants members, and 32 more. It comes from [the unreleased work](../refused-work.md).

**Why it was missed.** The simulation judges answers, and not their cost.

**Test.** `QueueTest.ALookAtAFewMembersCostsLittleHoweverManyOthersWerePopped`.
