# Bug 4.4: Hosts stayed frozen after a rebuild

**How it showed.** A rebuild that was cut off before its mark, or that followed one by a fast clock, thawed nobody. `status` said "ok", and
nothing failed over.

**Cause.** The mark came last, was the operator's clock, and had to exceed every earlier one. Hosts did not report being frozen.

**Fix.** The mark comes before the names are released, so a rebuild that is cut off shows. It is the median of all clocks, and any mark that
is new since the replacement thaws. The rebuild waits for that. Hosts report it to `status`, `doctor` and the alert NeapCatalogLost.

**Test.** `ARebuildIsNotCalledDoneBeforeItsMark`, and `AMarkBehindAnEarlierOneThawsToo` in `tests/os/etcd_test.cc`.
For the reports, `AFrozenHostIsNamedThoughTheCatalogLacksNothing` and `test_running_hosts_fail_over_again_once_a_lost_etcd_is_rebuilt`.

**Cost.** Format 3 adds two fields to a host's report.

**Rejected.** A random mark would not thaw hosts of 0.2, and could not be told from one that a snapshot brought back.
