# Many subscriptions held the loop, and filled the log

**How it showed.** Closing 19 connections with 16,384 each stalled a host for 0.5 s. One `PSUBSCRIBE` of 1,000 long patterns wrote 585 MiB.

**The cause.** All were removed in one turn, and the list of patterns was stored again for each.

**The fix.** The listener sweeps up after a closed connection a little at a time. A registration stores the list once.

**The test.** `Subscribers.ManyPatternsAreWrittenAFewTimesAndNotOnceForEach` and `test_closing_thousands_of_subscriptions_holds_nobody_up`.

**The cost.** None.
