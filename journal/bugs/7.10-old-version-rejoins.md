# 7.10: a host of an older version that rejoined counted as up

**How it showed.** After `upgrade --finish`, an older release that started on an empty folder answered every ping, but could read neither its
databases' records nor its peers' messages.

**Cause.** It only logs that the cluster is past its format, and nothing on the wire told the others.

**Fix.** A released program can't be changed, but it hangs up on a greeting that it does not know. From format 3 the greeting is `neap wire v3`. Such a
host counts as down, and is replaced. Hosts and workers of this version exit when the cluster is past their format.

**Tests.** `test_after_the_upgrade_an_earlier_release_neither_starts_nor_counts_as_up`, `OwnFolder.AHostStopsInAClusterThatIsPastItsFormat`.

**Cost.** The greeting changes in format 3.
