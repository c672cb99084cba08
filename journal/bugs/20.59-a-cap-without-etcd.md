# 20.59: a worker that started while etcd was down ignored its cap

**Found by** a check of the manual's promises, by a model that had not written the code.

**How it showed.** Under `--worker-rate 512KiB`, it took 4.8 times that.

**Cause.** `FollowRate` took the default settings for the cluster's, until it had read the catalog.

**Fix.** Each offer carries the cap that its host knows, and a worker goes by that until it has read its own. A host always knows it, since it leads nothing before it has read the catalog. The field is sent from format 5.

**What else was weighed.** A worker that took no jobs would break the promise that rewrites go on without etcd. One that stored the cap would need a disk.

**Why it was missed.** The simulation sets its workers' rates directly.

**Test.** `PoolTest.GoesByTheCapInAnOfferUntilItIsGivenARate`. The first case now measures 512 KiB/s.
