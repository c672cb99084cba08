# 21.46: a moved host gets no certificate for its new address (open)

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** A host was moved to another machine as the manual says. Members reached it, but tenants' TLS failed with "IP address mismatch".

**Cause.** Certificates are issued for the machines in the site's `cluster.json`, and no command changes a host's machine there.

**Not fixed.** Letting `neap init` accept another machine for a host was weighed and rejected: that refusal is what catches a list given in the wrong order. It needs a command of its own, like `etcd replace`.
Meanwhile give that machine a `tenants-cert.pem`, or name machines by host names that can move with the host.

**Why it was missed.** Tests moved hosts only between ports, or without TLS for tenants.

**Tests.** `test_tenants_can_reach_a_moved_host_over_tls` is expected to fail.
