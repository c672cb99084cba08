# 30.177: An interrupted renewal left credentials in the temporary folder

**Found by** a test of the guards on real processes, by a model that had not written them.

`credentials renew` and `rotate` ask the cluster with credentials that they issue for the purpose. Those lay under `$TMPDIR`, and only a destructor removed them. A command that was killed left the cluster's secret there, with a certificate that never ends.

**Fix.** They lie in `trial`, inside the authority's own folder, which has the secret and the authority's key anyway. The certificate lasts a day, and the next run removes them. A handler for signals would not have covered `SIGKILL` or a power loss.

**Test.** `test_a_renewal_that_is_killed_leaves_no_secret_outside_the_site`.
