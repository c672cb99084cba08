# Ranges by member were wrong unless all scores were equal

**How it showed.** `ZRANGEBYLEX` found nothing, and `ZREMRANGEBYLEX` removed members outside its range.

**The cause.** The search was under the first member's score. The random comparison with Redis used such ranges only on sets with one score.

**The fix.** A large set is searched by rank, comparing members alone. One of up to 128 is walked as Redis walks it, so the answers match in
any order. A removal checks each member against the range.

**The test.** Two tests of `tests/e2e/test_corners_like_redis.py`.

**The cost.** A search reads the tree once for each halving. Not measured.
