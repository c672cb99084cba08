# 8.2: a drain waited while a moving database listed a dead host

**How it showed.** On six hosts, one was killed and another removed. A drain of a third then waited "for a host with time and room", though spare hosts were up. Version 0.2 does it too.

**Cause.** A primary keeps an unwanted replica in sync until every wanted one is, so that a move never costs a copy. A dead host stays wanted for `--replace-after`, ten minutes.

**Fix.** While a draining host waits like that, the controller replaces a wanted host that has been away for 5 s. If no host can take its place, the drain goes on waiting, and now names the dead one.

**Tests.** `DrainTest.ItEndsThoughAnotherHostOfADatabaseIsDead`, `DrainBesideADeadHost.*`, and the first case, `test_a_drain_ends_though_a_moving_database_lists_a_dead_host`.

**Cost.** A host that reboots during another's drain has the replicas that they share copied elsewhere.

**Rejected.** Letting the drained replica go with two copies in sync. If the new host had died in the move, that would give up a sound third copy.

**Wrong guess.** Placement was suspected, and had done its part at once.
