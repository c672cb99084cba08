# `EXEC` ran a block with a malformed subcommand

**How it showed.** Redis aborts such a block. Neap committed the rest of it.

**The cause.** Only the command's own number of arguments was checked when it was queued.

**The fix.** `redis/subcommands` has each subcommand's, and is asked when one is queued.

**The test.** `test_malformed_subcommands_doom_a_block`.

**The cost.** None.
