# Writes did not renew a family's TTL

**How it showed.** Under a default TTL, a queue that was never empty was wiped, with its newest job, when the TTL of its first write ended.
So were counters.

**The cause.** Commands that keep a key's TTL passed its expiry on, and nothing said whether that was the tenant's or the family's.

**The fix.** An entry has a bit for "the expiry is the family's", in the log and in runs (format 3). Such commands pass on only
`Value::own_expiry`, so the family's TTL is applied afresh.

**The test.** `FamilyTtl.EveryWriteStartsItAgainButLeavesTheTenantsOwn` and `ANewPrimaryKnowsWhoseExpiryItIsAndAWriteEndsOneThatWasEnded`.

**The cost.** Format 3, and up to 3 bytes for each such key in a run. An expiry that was stored earlier has no bit, so it counts as the
tenant's and runs out once; `PERSIST` gives the key the family's.

**What lost.** A flag in a collection's head leaves out `INCR` and `APPEND`. Renewing every expiry would break a rate limiter's `INCR` and
`EXPIRE`. A record beside each key would double the writes.

**What no fix can reach.** Under a default TTL of an hour, `RPUSH` alone, and `RPUSH` followed by an `EXPIRE` of an hour, leave the same entry in formats 1 and 2.
The next write must renew the first and must not renew the second, so any rule is wrong for one of them. The same holds for what is written before
`upgrade --finish`, since a node may still go back. `test_a_write_renews_a_familys_ttl_that_was_stored_before_the_upgrade` is expected to fail.
