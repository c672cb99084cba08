# 26.140: A blocked `XREAD` got another answer after a failover

**Found by** `BlockedModel.SoItDoesThroughAChangeOfPrimary`, when an unrelated change moved its timing. It had passed by luck: of 800 seeds, 25 fail on 0.5.

A woken reader looked at the old primary, gave up its place, and later entries were added. Its reply was then lost with that primary. A write's result is kept with its log entry, but a read logs nothing.
So the next primary ran it afresh. It got more entries than Redis would give, or those of a later stream and none of the first.

**Fix.** The primary notes which stream it served, and how many entries. That goes to the backups with the lines of blocked clients, ahead of any later entry. A repeat gives the same. It needs format 6, and only the last thousand or two are kept.

| not built | why |
| --- | --- |
| Keep the reader's place until its host has the reply | Each `XADD` would wait for another round trip |
| Log the try, and keep its result as a write's is | A commit for each woken reader |
| Answer from all of its streams, as a fresh `XREAD` would | That is linearizable, but not what Redis gives, and the test would have to ask for less |

| of 800 seeds | fail |
| --- | --- |
| 0.5 | 25 |
| with the rules of 0.6 | 35 |
| with this fix | 2 |

The test is unchanged. Nobody but its author has tried to break this fix.

## 26.141: a consumer passed an earlier one

The two seeds that were left seemed to be about the failover too. A trace of seed 618 showed that the failover had ended before the first entry was added.

A consumer gives way to earlier ones for 40 ms, and that was counted from when its try first gave way. One that waits on two streams can give way at the first, then at the second, and then at the first again for a newer entry. Little of its time was then left, so it passed a consumer whose host was 12 ms away.

**Fix.** The 40 ms count from when the key last became ready, up to 0.5 s in all. All 800 seeds pass. `Consumers.KeepTheirOrderThoughOneHasWaitedThroughEarlierEntries` fails without it.

The first try worked the limit out once, before waiting, and so missed an entry that came during the wait. The first two versions of the test showed nothing of the bug: one failed only where a host was too far for any 40 ms, and the other's pipeline held the second stream's entry back.
