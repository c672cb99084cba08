# 10.2: writes behind a refused `EXEC` went to the old family

**Found by** a review.

**How it showed.** A client pipelined `MULTI`, `SELECT 1`, a write, `EXEC` and `SET k`. While the database had no primary, `EXEC` got `TRYAGAIN`. Then a primary came, and `k` was set in family 0.
The same followed an `EXEC` that one of Neap's limits had stopped. Redis has neither refusal, and would have set it in family 1.

**The cause.** A block that fails takes its `SELECT` back. The connection was closed for that only if the outcome was unknown.

**The fix.** It is closed after any error from running a block that changes the family. `EXECABORT` and an abort by `WATCH` leave the old family, as in Redis.

**The tests.** `RightAnswers.NorThoseBehindASelectInABlockThatWasRefused` and `OrInOneThatFoundNoPrimary`.

**The cost.** Such a client must connect again.
