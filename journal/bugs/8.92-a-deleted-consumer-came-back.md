# 8.92: a consumer that was deleted during a salvage came back

**Found by** a review of the fix for [8.81](8.81-removed-before-the-mending.md).

**How it showed.** A salvage gave up the record of a stream's consumer. Before its last step, `XGROUP DELCONSUMER` succeeded. After that step the consumer was there again.

**Cause.** The command missed the consumer's pending entry, from which mending made the consumer again.

**Fix.** It fails until the salvage has finished, as other removals do.

**Test.** `UnfinishedSalvage.NoDeletedConsumerComesBack`.

**Cost.** That command fails on every large stream of the database meanwhile.
