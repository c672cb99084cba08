# 21.43: a drain said nothing of the data on a silent host

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** `host drain` of a host that was down said only that it was drained, while a tenant's values lay in its folder.

**Cause.** The remark on what is not erased was skipped if the host gave no report, and JSON never had it.

**Fix.** The drain names each host that is not known to be empty, in text and in `not_erased`. It still does not wait for such a host: moving replicas off a dead one is what it is often for.

**Why it was missed.** The simulation calls `admin::Drain`, and does not read what the command prints.

**Tests.** `test_a_drain_says_that_a_silent_host_has_erased_nothing`.

**Cost.** One more listing for each host.
