# 20.32: `cluster show` gave the defaults for lost settings

**Found by** a test of the promises on real processes, by a model that had not written the code.

**Cause.** It printed the empty catalog's settings. `pool show` asked the hosts, but only while the catalog lacked some node, so not after all had restarted.

**Fix.** A survey asks the hosts whenever the catalog [may be lost](20.28-one-gate-for-a-lost-catalog.md), and both commands go by that. If no host tells, they fail. Refusing `cluster show` outright would have been simpler, but inspecting is promised to work with etcd empty.

**Cost.** While the catalog is blank, a survey asks up to 32 hosts one more question.

**Tests.** `CatalogLossTest.LostSettingsAreMissedThoughThereIsNoDatabaseAndEveryNodeIsListed`, and `tests/e2e/test_lost_catalog.py`. The simulation prints nothing.
