# Bug 1.20: The cluster's settings were lost before a rebuild

**How it showed.** `neap up --interval` or `pool pause` on an empty catalog stored defaults with one change, and the hosts took those for
the settings. A power loss within 5 s of a change lost it too.

**Cause.** Nothing asked whether the catalog was lost, and hosts saved their copy of the directory late.

**Fix.** `admin::StoreSettings` and `neap up` refuse to change settings that the catalog has lost. Hosts save a change of settings, a drain
or a removal at once, and the command waits a moment for that.

With every host down, only etcd has a change, and the command still called it done. Now it waits 10 s for one host to have it on disk, and otherwise fails, saying that
the change is recorded and what would undo it. `db set` does the same. So do drains and removals, from format 3.

**Tests.** `RebuildTest`: the two `Settings...` tests, `NoChangeIsCalledDoneUntilAHostHasStoredIt` and `AHostWhoseDiskIsStuckHasStoredNoChange`. Also
`test_up_does_not_replace_settings_that_were_lost` and `test_a_setting_that_is_changed_with_every_host_down_outlasts_the_catalog`.

**Cost.** A cluster with no stored settings needs one host up for `cluster set`. `pool pause` before the hosts start still works, but takes 10 s and exits 1.
Format 3 adds a flag to a host's recollection, for a disk that has yet to store it.

**Rejected.** Keeping the change in the operator's folder. The rebuild may be run from another machine, so success would still claim too much.
