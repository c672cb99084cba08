# `SCAN` could not pass its first page in an added family

**How it showed.** The second call got `ERR invalid cursor`.

**The cause.** The cursor was saved under the engine's index of the family, and looked up by `SELECT`'s number, which is one less.

**The fix.** `Call::family_number` converts, for cursors and for watched keys.

**The test.** `InForce.ANewFamilyServesOpenConnectionsAtOnceAndCanBeScanned`.

**The cost.** None.
