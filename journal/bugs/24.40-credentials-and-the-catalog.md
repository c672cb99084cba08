# 24.40: `credentials` relied on reading the catalog

**Found by** a test of operators' tools by a model that had not written the code. Both came from `FindOtherMachines`, the fix of 21.46.

**24.40.** A `rotate` that was killed between the operator's `key.pem` and `cert.pem` could not be run again, since it read the catalog with that pair.
Both commands now ask with credentials that they have just issued from the authority. So `renew` also reads the catalog once the operator's own certificate has ended.

**24.41.** `renew` took an empty catalog for a whole list of nodes, skipped a host that had moved, and said that every machine was renewed. It now makes the same check for a lost catalog as other commands.
`renew` then renews the machines that it knows, and says that it may have left one out. `rotate` refuses, since a machine that is left out would be cut off.

**Weighed.** `renew` could refuse too, but it must work when etcd's own certificates have ended. It could ask the hosts, but a host that has moved may be the one that is silent.

**Tests.** `test_a_run_that_was_killed_between_key_and_certificate_is_run_again` and `test_renew_does_not_claim_every_machine_while_the_catalog_is_lost` fail without the fixes.
