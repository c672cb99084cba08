# 9.109: `EXPIRE ... NX` did nothing in a family with a TTL

**Found by** a tester of clients.

**How it showed.** A rate limiter that sends `INCR` and then `EXPIRE 1 NX` counted on for as long as it was in use.

**Cause.** Every key there has the family's expiry, so `NX` always found one. Since the fix of 2.4 each `INCR` renews that, so the count never ended.

**Fix.** `NX` looks only at an expiry that the tenant gave. The other conditions still compare with what `TTL` shows.

**Test.** `FamilyTtl.DoesNotKeepARateLimitersWindowFromEnding`.

**Cost.** None. Before format 3 the two kinds of expiry can't be told apart, as in 2.4.

**Judged not to be a bug.** The tester also saw that a TTL which `--max-ttl` has shortened is not extended by later writes. That is the documented rule, and `TTL` shows it. Renewing it as the family's would
forget the tenant's own end, and keep the key past that. The manual now says so outright.
