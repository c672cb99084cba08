# 21.92: a new host undid a TTL that 0.4's command gave a copy

**Found by** a test of the fix for [21.53](21.53-a-clone-kept-an-ended-ttl.md), by a model that had not written it.

**How it showed.** At format 4, a clone waited for its source. 0.4's `db set --max-ttl 1h` on it exited 0, and the finished clone lacked the setting.

**Cause.** `MatchSource` takes the source's TTLs because commands wait for a copy's data before they change its own. Those of 0.4 don't.

**Fix.** The command that makes a copy notes a hash of its TTLs in the catalog, under a key that 0.4 never reads. `MatchSource` follows the source only while the copy's TTLs are noted ones, and notes those that it gives.

The first fix took them only from format 5. That left 21.53 until the finish, and this bug for a copy that waited through it. It assumed that remembering needs a field in the record.

**Cost.** One small key for each clone or `--from`. A copy that 0.4's command begins behaves as in 0.4. A rebuild loses the notes, so a copy that waits through one goes by the first fix's rule.

**Why it was missed.** The simulation runs one version.

**Tests.** `CrossingTest.NorOneFromAnEarlierReleaseWhichDoesNotWait` and `ACloneFollowsEachChangeOfItsSourcesTtlsBeforeTheUpgradeIsFinished`.
