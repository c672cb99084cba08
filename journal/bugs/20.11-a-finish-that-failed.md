# 20.11: after a `--finish` that failed, `upgrade` said that nodes could go back

**Found by** a test of upgrades on real processes, by a model that had not written them.

One host's disk was full, so `upgrade --finish` gave up. The others had been prepared, and 0.3 no longer started on them. Answers about old expiries may be in the records by then too, which 0.3's workers can't read.

**Cause.** `neap upgrade` went by the cluster's format, which rises last.

**Fix.** It asks each new host what its logs are prepared for. Hosts are prepared before anything else is written, so that covers the records too. If a host is silent, it says that it can't tell.

| option | why it lost |
| --- | --- |
| a mark in the catalog | It is lost with etcd, and 0.4 left none |
| a field in the host's report | Such a field is left out until the format has risen |

**Why it was missed.** The simulation always runs `--finish` until it succeeds, and reads no text.

**Test.** `OldExpiries.AnUpgradeThatFailsPartWayIsKnownToHaveNoWayBack`.
