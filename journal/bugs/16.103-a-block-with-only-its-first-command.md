# 16.103: a block with only its first command

**Seen.** Seed 14400 of [the audit](../audit.md), on b7b80126, broke B3, W2, W4 and W14, by one operation in 363,000. A `MULTI` on a partitioned database got no whole reply, and only its first write took effect.
Seed 14401, from 0.3, broke nothing.

**Cause.** A batch can be confined to its first steps. `Refuse` moved the steps out before it dropped them, so that count outlived them. A second earlier the same connection had
got `outcome unknown`. The next pipeline would have set the count anew, but a block does not, and so was sent with one command.
Steps that go one at a time after a refusal for space had the same fault, in 0.3 too.

**Fix.** A batch that is emptied forgets both counts.

**Why the simulation missed it.** That has not been traced. It needs a block that is not a short one soon after a refusal, on a connection that stays open.

**Test.** `PendingBatch.IsSealedWholeAfterStepsThatWentAloneWereRefused`.
