# 22.21: the traces of short-lived collections fill a quota

It came with the fix of 11.102, so 0.4 does not have it.

**Found by** a test of the engine, by a model that had not written it.

**How it showed.** A rate limiter made 2,000 hashes a second, each for 1 s. At `--max-bytes 1MiB`, 36% of its increments were refused, while `DBSIZE` was 0.

**Cause.** Each put of a collection that has under a minute to live leaves a hidden trace for two minutes (`engine/traces.h`). That is about 1 KB for each such collection a second, and the quota counts it.

**Fix.** Traces are the last keys of the hidden family, so each file's index tells where they begin. Once the files reach the limit, `TraceWeight` looks that up, and the quota leaves the rest of each file out. So do `status` and `doctor`, from format 5.

**What else was weighed.** Fewer bits in a trace's name would bound them, but give blocked clients needless `TRYAGAIN`s. A count of the traces that were logged is lost in a failover, and a key that is put again and again would raise the quota.

**Cost.** The files can pass the quota by their traces, for two minutes. A new primary reports them only after its first write.

**Test.** `TenantsLimits.TracesOfShortLivedCollectionsFillNoQuota`.
