# `db set` reported a change that the primary had not heard of

**How it showed.** The primary was cut off from etcd. `db set --default-ttl 0` succeeded, and the next key expired.

**The cause.** `AwaitHeard` gave up after 3 s, in silence.

**The fix.** It perseveres until the configuration's primary has the record's version, and otherwise fails and names that host. Any later
primary takes its epoch from the catalog, and the change with it.

**The test.** `InForce.AChangeThatThePrimaryHasNotHeardOfFailsAndNamesIt`.

**The cost.** `db set` fails after its timeout for a database whose primary does not answer and is not replaced. The change is stored all
the same.
