# 21.92: a new host undid a TTL that 0.4's command gave a copy

**Found by** a test of the fix for [21.53](21.53-a-clone-kept-an-ended-ttl.md), by a model that had not written it.

**How it showed.** At format 4, a clone waited for its source. 0.4's `db set --max-ttl 1h` on it exited 0, and the finished clone lacked the setting.

**Cause.** `MatchSource` takes the source's TTLs because commands wait for a copy's data before they change its own. Those of 0.4 don't.

**Fix.** It takes them only from format 5.

**Cost.** 21.53 remains until the upgrade is finished. By the code, a copy that still has no data when the upgrade finishes can still lose such a TTL.

**Why it was missed.** The simulation runs one version.

**Tests.** `CrossingTest.NorOneFromAnEarlierReleaseWhichDoesNotWait`.
