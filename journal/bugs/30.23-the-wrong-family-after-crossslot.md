# 30.23: after an EXEC got CROSSSLOT, later writes went to the wrong family

**Found by** a test of clients by a model that had not written the product.

**How it showed.** A pipeline had a block with `SELECT 1` and the keys of two slots, and then a `SET`. The block got `CROSSSLOT`, and the `SET` overwrote the key of that name in family 0.

**The cause.** The connection was closed only if `EXEC` came back with no footer. `CROSSSLOT` has one, with the same flag as a watched key that has changed.

**The fix.** It goes by the reply: a block that would have changed the family and did not run closes the connection, unless it got a null or `EXECABORT`, as it could from Redis.

**The cost.** None.

**The test.** `RoutingTest.NoCommandRunsAfterARefusedBlockThatWouldHaveChangedTheFamily`.
