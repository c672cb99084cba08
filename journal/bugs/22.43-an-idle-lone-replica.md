# 22.43: with etcd down, an idle database with one replica was called serving

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** `status` and `why` said that it served, until a request had failed.

**Cause.** Its host read the catalog only for a request, and so did not know that it couldn't.

**Fix.** A host that has a lone replica reads the catalog every 3 s or so, unless a request just has. That read is the cost.

**Test.** `AnIdleLoneReplica.IsNotCalledServingWhileTheCatalogIsDown`. The simulation's databases are seldom idle.
