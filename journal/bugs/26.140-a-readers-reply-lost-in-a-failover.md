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

**26.141 is open:** the two that are left, seeds 80 and 618. In each, the primary fails while several of a group's consumers wait on two streams, and one is given a later entry than its turn was for.
It was not traced, and it is not known whether 0.5 has it. A test that named such a seed would change with any edit, so it has no expected failure.
