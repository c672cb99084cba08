# 12.44: old hosts that were only paused for a migration kept a database from serving

**Found by** a test of `upgrade --offline` on real processes, by a model that had not written it.

**How it showed.** The operator vouched for two hosts of 0.2 that were only paused. They ran on, so nothing started them from the new package, and the third had no second replica.

**Cause.** Version 0.2 only logs a format that is too new. Later ones exit.

**Fix.** 0.2 does exit when the catalog has a later start under its name, and looks for one when its address is listed differently.
So for each host that neither answers nor refuses a call, the migration counts one more start, and puts a zero before its port. That still leads to the same place, and the host's next start replaces it.

**Cost.** Two writes for each such host, once.

**What is left.** Nothing in the catalog makes 0.1 exit. A host of that version about which the operator's word was false must be restarted by hand, as must one behind a firewall that refuses calls.

**Why it was missed.** The simulation runs no earlier release.

**Test.** `test_hosts_that_were_only_paused_for_the_migration_exit` passes with the real 0.2, and is expected to fail with the real 0.1.
