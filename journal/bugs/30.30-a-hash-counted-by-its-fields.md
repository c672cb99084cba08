# 30.30: `INFO keyspace` counted a hash whose fields expire as a key that does

**Found by** a test of clients on real processes, by a model that had not written them.

**Cause.** If all of its fields expire, a hash's head goes with the last, and the key's own expiry is in the head's value. A count read no values.

**Fix.** A count that meets a collection with an expiry reads the next 256 KiB with values, and takes the expiry from there (`engine/key_expiry.h`).
A scan for keys now reads a tiny block whose only entry expires, since the run's map does not say whether that is a collection.

**Test.** `Counting.AHashWhoseFieldsExpireCountsByItsOwnExpiry`.

**Cost.** Where collections expire, `DBSIZE` and `INFO keyspace` read their heads, and the strings among them. That was not timed. Other families are counted as before.
