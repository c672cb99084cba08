# 9.110: a client that had only stopped sending lost its writes behind a slow error

Found by a tester of clients.

**How it showed.** After a transaction whose script ran into its limit, the next `SET` got `TRYAGAIN the client stopped sending`, though the client was still reading.

**The cause.** The fix for [2.1](2.1-clients-that-have-gone.md) took any failure that had taken 0.5 s for want of a primary.

**The fix.** The router says when a primary was lacking. Any other slow failure counts as a slow answer, after which only a reset shows that the client has gone.

**The test.** `test_or_whose_own_transaction_failed_late`.

**The cost.** None.
