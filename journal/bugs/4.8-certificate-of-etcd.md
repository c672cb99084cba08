# 4.8: `doctor` overlooked the end of etcd's certificate

**How it showed.** etcd's certificate ended in a day, and `doctor` found no problem.

**Cause.** Only hosts and workers report their credentials.

**Fix.** Whoever calls etcd notes the certificate that each member shows in its handshake. `doctor` checks those and the operator's own. Hosts export the first end, and an alert watches it.

**Tests.** `test_doctor_names_a_certificate_of_etcd_that_is_ending`, and the alert's own.

**Cost.** One metric and one alert.

**Wrong guess.** Folding it into a host's own metric would have had the alert name the wrong machine.
