# 24.80: a lone replica that started with a fast clock asked no worker

**Found by** a reading of the arbiter for [23.84](23.84-the-only-host-asked-no-worker.md).

**How it showed.** A host that heard no other started with its clock an hour fast. Its keys expired for good, though a worker and etcd could have outvoted it.

**Cause.** Only a step, or another host's clock, called for a hearing.

**Fix.** The first lone replica to start with no other host heard calls for one, and all wait for it (`Arbiter::AwaitFirstHearing`).

**Cost.** Up to 1 s at that start, if a worker is silent. If fewer than two other machines answer then, the clock is believed, as in [22.100](22.100-a-lone-replicas-clock.md).

**Test.** `ALoneReplicaWithNoOtherHostLeft.NorIfItStartsWithThatClock`.
