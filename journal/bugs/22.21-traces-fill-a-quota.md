# 22.21: the traces of short-lived collections fill a quota

**Open.** It came with the fix of 11.102, so 0.4 does not have it. That fix stays, since a wrong null is worse than a refusal.

**Found by** a test of the engine, by a model that had not written it.

**How it showed.** A rate limiter made 2,000 hashes a second, each for 1 s. At `--max-bytes 1MiB`, 36% of its increments were refused, while `DBSIZE` was 0.

**Cause.** Each put of a collection that has under a minute to live leaves a hidden trace for two minutes (`engine/traces.h`). That is about 1 KB for each such collection a second, and the quota counts it.

**Not yet tried.** Traces share their slices with members, so the manifest can't tell their bytes apart. Fewer bits in a trace's name would bound them, at the cost of more needless `TRYAGAIN`s.

**Test.** `test_hashes_that_have_expired_do_not_fill_a_quota` is expected to fail.
