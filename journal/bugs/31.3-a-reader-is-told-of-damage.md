# 31.3: A blocked reader was told of damage that there was not

**Found by** a check of clients' records under random faults, by a model that had not written the product.

An entry of 5 KB was added to a stream that expired at once, while the reader's host stood still for 0.3 s and a rewrite began. The reader was told that members "may have been given up with a damaged file".

**Cause.** A reader that has waited is given the expired head of a large stream, but a rewrite removes its pages.

**Fix.** If pages are missing from a stream that has expired, the reader gets `TRYAGAIN`, as takers did. Keeping the pages for it was not tried, since a purge must not wait for a client. It costs nothing.

**Test.** `ExpiredPush.AReaderWhoseEntryARewriteHasRemovedIsToldToTryAgain`.
