# 21.45: a tenants' certificate that could not be reached counted as absent

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** `tenants-cert.pem` was a link into a volume, which was unmounted. The host went back to the cluster's own certificate, handshakes failed, and nothing reported it.

**Cause.** `Keyring::Load` took any failure of `fs::exists` for absence.

**Fix.** Only a name that is not in the folder is absent. Anything else counts as a garbled file does: the node keeps what it has, and reports the trouble.

**Why it was missed.** TLS is not simulated, and tests only garbled or removed the file.

**Tests.** `test_a_tenants_certificate_whose_link_leads_nowhere_is_kept`.

**Cost.** A node, or a command with that very folder, does not start while the link leads nowhere.
