# 8.75: `ZADD NX`, `ZADD GT` and `HSETNX` did not renew a family's TTL

**How it showed.** A table of best scores, kept by `ZADD GT`, ran out while it was being written to. `SADD` and plain `ZADD` of a member that was there did renew it.

**Cause.** The fix for 2.4 renewed a sorted set only after the command's conditions had passed, and left `HSETNX` out.

**Fix.** Adding a member that is there renews the key, whatever the conditions.

**Test.** `FamilyTtl.AddingAMemberThatIsThereStartsItAgainButAFailedLockDoesNot`.

**Cost.** In a family with a TTL, such a command now stores the collection's head.

**Rejected.** Renewing on a failed `SETNX`: those who wait for a lock would keep it alive for ever. And on a removal that finds nothing: polling would do the same to a queue.
