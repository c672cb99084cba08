# 21.46: a moved host got no certificate for its new address

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** A host was moved to another machine as the manual says. Members reached it, but tenants' TLS failed with "IP address mismatch".

**Cause.** Certificates were issued for the machines in the site's `cluster.json`, and no command changes a host's machine there.

**Fix.** `credentials renew` and `rotate` also issue for each machine that a node serves at by the catalog's account. `renew` still works without the catalog, whose own certificates may have ended, and then says what it may have left out.

| option | why not |
| --- | --- |
| Let `neap init` accept another machine for a host | That refusal is what catches a list given in the wrong order |
| Write the catalog's addresses into `cluster.json` | A host may only have been given another address of the same machine. That machine's folder would no longer be renewed, and its certificate would end |
| A command like `etcd replace` | The catalog knows already, and a move that nobody reported would miss the next rotation |

**Cost.** `renew` waits for up to 4 s for an etcd that is silent.

**Why it was missed.** Tests moved hosts only between ports, or without TLS for tenants.

**Test.** `test_tenants_can_reach_a_moved_host_over_tls`.
