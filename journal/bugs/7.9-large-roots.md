# 7.9: long keys could make a root that no message can carry

**How it showed.** From reading: with keys of tens of KB, a file's root is a thirty-second of it. At 32 GiB it would pass the limit of a message, and the slice could never be rewritten.

**Cause.** Nothing bounded the root but the slice size.

**Fix.** A rewrite ends a slice when its root reaches 128 MiB. A merge, which makes one file, gives way to a rewrite if its inputs' roots come to twice that.

**Test.** `CompactionTest.ARewriteEndsASliceWhoseRootIsFull`, with a smaller limit. No test has files large enough for the merge's rule.

**Cost.** None below a slice size of 2 GiB.

**Rejected.** Longer sections. They would only halve the root, and each must fit a message too.
