# Open connections lacked a new family

**How it showed.** For 2 s after `--add-family` returned, `SELECT` failed, and the rest of a pipeline wrote to the old family.

**The cause.** `SELECT` trusted its host's copy of the record, which is polled.

**The fix.** Before it refuses a number, it has an empty batch served, which shows who leads, and takes that host's record. If that fails,
the connection is closed. `INFO keyspace` asks too.

**The test.** `InForce.ANewFamilyServesOpenConnectionsAtOnceAndCanBeScanned`.

**The cost.** A `SELECT` that is out of range takes two round trips to the primary.
