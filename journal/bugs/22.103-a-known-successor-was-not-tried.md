# 22.103: a write asked the catalog for a primary that it knew

**Found by** `ManyDatabasesTest.SoShouldOneWith3000`, once another read at start-up had shifted its timing. 6 seeds in 30 showed it.

**How it showed.** After a failover of more than 2 s, writes that had gone to the frozen primary were answered 0.6 s after its successor began to serve.

**Cause.** Such a write learns of the successor while it asks for its own outcome. `Router::Run` took only a redirect's record for news, so it counted a miss, and waited 0.5 s for the busy catalog.

**Fix.** A try in which the epoch has risen is followed at once by one at the new primary.

**Why it was missed.** The test's one seed had its elections ahead of the other changes to the catalog.

**Test.** The one that found it. It now passes on seeds 1 to 60.
