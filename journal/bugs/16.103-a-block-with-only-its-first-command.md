# 16.103: a block with only its first command

**Found by** seed 14400 of [the audit](../audit.md), on work that was not released. A `MULTI` got no whole reply, and only its first write took effect.

**The cause.** Versions 0.3 and 0.4 have the same fault, by another way in. After a refusal for space, a pipeline's steps are sent one at a time, and the batch counts how many are left.
If one of those then failed in another way, `Refuse` moved the steps out before it dropped them, so that count outlived them. The connection's next block was sent with one command.

**The fix.** A batch that is emptied forgets the count.

**Why the simulation missed it.** That has not been traced. It takes two different refusals in one pipeline, and then a block on the same connection.

**The test** is `PendingBatch.IsSealedWholeAfterStepsThatWentAloneWereRefused`. The fix costs nothing.

The audit met it on a partitioned database, at b7b80126, in one operation of 363,000. There a batch can also be confined to its first steps, and that count outlived them in the same way. An emptied batch forgets both.
