# 7.6: checks read through the page cache

**How it showed.** By reading the code, and then on a simulated disk whose device has a flipped bit that its cache lacks: `db verify` passed.

**Cause.** Logs, checkpoints and files under 4 MiB were read in the ordinary way. For larger files, a direct read that failed was repeated from the cache.

**Fix.** `io::Lane::kDevice` always reads with `O_DIRECT`, and reports its errors. The scrub, `db verify` and the probe of a failing disk use it. A file
system without `O_DIRECT` is read as before.

**Test.** `OwnFolder.ChecksFindDamageThatThePageCacheHides`.

**Cost.** One read of the device for each small file and checkpoint in an interval. Not measured.
