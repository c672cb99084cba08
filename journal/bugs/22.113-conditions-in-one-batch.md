# 22.113: two swaps that ruled each other out both applied

**Found by** reading etcd's client, by a model that had not written it. It showed on a real etcd, but no command is known to reach it.

**Cause.** etcd makes all of a transaction's comparisons before its changes. `TakeBatch` kept apart swaps with the same guard or changes, and overlooked their conditions.

**Fix.** A swap waits for the next batch if an earlier one touches a key among its conditions. Swaps that only share a condition still go together, as a rebuild's do.

**Cost.** One more round trip for such a swap. **Why it was missed.** The simulated etcd has no batches.

**Test.** `EtcdTest.OfTwoSwapsThatRuleEachOtherOutOnlyOneApplies`.
