# 31.1: A blocked client got a null for time that nobody watched

**Found by** a check of clients' records behind a load balancer, by a model that had not written the product.

A link stalled just as `XREAD BLOCK 1000 STREAMS s $` began. An entry was added and acknowledged after 0.25 s, and the client got a null after 1.02 s. No wait of 1 s within that time misses the entry. `BLPOP` missed a short-lived list in the same way.

**Cause.** The timeout counted from when the client's host read the command, but the watch begins with the first try at the primary.

**Fix.** It counts from that try's answer, as Redis counts from when it begins to watch.

**Cost.** A null comes later by the time of the first try: one round trip, or all of a failover that the try met.

**Test.** `ReturningWaiters.ANullCoversAWholeTimeoutThoughTheFirstTryWasHeldUp`.
