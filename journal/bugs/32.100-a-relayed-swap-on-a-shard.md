# 32.100: a shard relayed a swap of a catalog that had gone back

Found by reading, when shards were built. Commit 1728b1c8 had an untested cure for half of it, and was reverted.

**How it showed.** One shard had yet to compare a restored catalog with its replicas. Another shard of that host changed a record there for a peer, or had a peer change one. Nothing was seen to be lost, but a host promises to leave such a catalog alone.

**The cause.** Both ends of a relayed swap went by their own loop's copy of `wound_back`. Only the main loop knows whether every shard has looked.

**The fix.** Both ends ask the main loop, which waits for that, as it does for any other swap.

**The tests.** `WoundBack.NorForAPeer` and `WoundBack.NorThroughOne`.

**The cost.** A message each way for each relayed swap. A stuck shard holds them up after a listing, as it does the host's own.
