# 21.90: one host on a new disk opened the gate of a lost catalog

**Found by** a test of the fix for [20.28](20.28-one-gate-for-a-lost-catalog.md), by a model that had not written it.

**How it showed.** After a power loss, the machine of etcd and of one host started first, on a new disk. `cluster show` gave the defaults, and `cluster set` exited 0.
The rebuild later undid that change, and until then the host called a right password wrong.

**Cause.** `FindLoss` took a blank catalog for a new one if any host answered and had nothing.

**Fix.** While a host of `cluster.json` is silent and unknown to a blank catalog, as many hosts must answer as a database has replicas by default: three. Logins already went by that number.
Waiting for every host would keep a new cluster from use while any one machine is missing.

**Cost.** In a new cluster, commands that need the catalog are refused until three hosts answer, or all have started. A catalog that was lost together with three hosts' disks still passes for a new one while only those run.

**Why it was missed.** The gate's tests kept the hosts' disks.

**Tests.** `CatalogLossTest.NorIfThoseThatAnswerAreOnNewDisks`, and `ANewClusterIsUsableBeforeItsLastHostsHaveStarted`.
