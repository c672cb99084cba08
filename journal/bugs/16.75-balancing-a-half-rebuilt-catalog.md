# 16.75: balancing a catalog that is half rebuilt

**Found by** `test_a_lost_catalog_is_rebuilt_under_writes`, which failed now and then on a busy machine: a database had another primary after the rebuild.

**Cause.** There are two, and the failure did not show which it had met.

- The system: a rebuild puts back the nodes, which begins a round of balancing, and then the databases, a few at a time. The controller took the part that it had seen for an uneven fleet.
  No data was at risk, but replicas could be copied for nothing.
- The test: some ways to create its 21 databases on 4 hosts leave a step for balancing to take. The round after the rebuild rightly takes it.

**Fix.** Balancing waits until no rebuilt record has arrived for 10 s, which is all that it costs. Repair does not wait. The test now evens out the primaries first, and asserts what it did before.

**Test.** `ControllerTest.ACatalogThatIsHalfRebuiltIsNotTakenForAnUnevenFleet`. The simulation missed it because it does not count needless moves.
