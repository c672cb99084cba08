# Bug 1.20: The cluster's settings were lost before a rebuild

**How it showed.** `neap up --interval` or `pool pause` on an empty catalog stored defaults with one change, and the hosts took those for
the settings. A power loss within 5 s of a change lost it too.

**Cause.** Nothing asked whether the catalog was lost, and hosts saved their copy of the directory late.

**Fix.** `admin::StoreSettings` and `neap up` refuse to change settings that the catalog has lost. Hosts save a change of settings, a drain
or a removal at once, and the command waits a moment for that.

**Test.** The two `Settings...` tests of `RebuildTest`, and `test_up_does_not_replace_settings_that_were_lost`.

**Cost.** A cluster with no stored settings needs one host up for `cluster set`. With every host down, a change is still only in etcd.

**Rejected.** Failing the command until a host has stored the change would forbid `pool pause` before starting the hosts.
