# `PERSIST` escaped a family's longest TTL

**How it showed.** A key from before the TTL was set kept none after `PERSIST` or `GETEX PERSIST`.

**The cause.** They saw nothing to change, and so stored nothing. So did `SADD`, `ZADD` and `SETBIT` of what was there.

**The fix.** In a family with a TTL they store the value again.

**The test.** `FamilyTtl.PersistDoesNotEscapeTheLongest`.

**The cost.** There such a command is a real write, and aborts a `WATCH` of its key.
