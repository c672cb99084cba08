# 9.50 and 9.51: commands behind a switch that a fault had upset went to the old place

Suspected by a tester of clients, from the code.

**How it showed.** 9.50: an `AUTH` for another database got `TRYAGAIN`, and the writes behind it went to the first. 9.51: an `EXEC` with a `SELECT` in it had an unknown outcome, and later commands went to the old family, even if it had committed.

**The cause.** Both were taken for failures that leave the session as it was, as in Redis. But there they can't happen to a request that is right.

**The fix.** The connection is closed after the error, as it is after [such a `SELECT`](2.10-new-family-on-open-connections.md).

**The tests.** `RightAnswers.WritesBehindAnAuthThatCouldNotBeCheckedDoNotGoToTheOldDatabase` and `NorDoThoseBehindASelectOfUnknownOutcomeGoToTheOldFamily`.

**The cost.** That client must connect again.
