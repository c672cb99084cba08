# 23.84: the only host of a cluster asked no worker for the time

**Found by** a test of the fixes for only replicas and clocks, on real processes, by a model that had not written them.

**How it showed.** With one host, and a worker on another machine, keys ended early after a standstill or a step forward.

**Cause.** `Followers::by_own_clock` and the arbiter counted only hosts' machines. So they skipped all of the fix for [22.100](22.100-a-lone-replicas-clock.md).

**Fix.** Such a host (`Neighbours::workers_only`) follows the rules of a lone replica that hears no other host.

**Cost.** A reply that rests on the time waits for a round trip to a worker. A fast worker that nothing outvotes can [refuse such commands](21.71-an-outvoted-clock.md).

**Tests.** `ALoneReplicaWithNoOtherHostLeft` now runs with one host as well as three. Several hosts on one machine are [24.81](24.81-hosts-on-one-machine-ask-no-worker.md).

**A cost that was seen later.** With that host's clock set back 30 s, 229 of 493 commands got `TRYAGAIN`, against 10 of 869 in 0.4. The worker's clock was then ahead, and nothing outvoted it.

**Since 0.6** there is [no such layout](../one-machine-or-several.md), and the fix is gone. With `neap up` and the same step, on real processes, 15 of 888 `SET EX` in 40 s were refused, all in the first 2.9 s; 0.5 gave 15 of 894 there.
`OneMachine.RefusesFewCommandsWhenItsClockIsSetBack` takes the same step on one machine, and `TwoClocks` on one of several.
