# 14.2: a few bits of one bitmap were too much for a transaction

**Found by** a test of applications, by a model that had not written the commands.

**How it showed.** Seven `SETBIT`s on a Bloom filter of 10 MB, in one `MULTI`, got `transaction writes too much`.

**Cause.** Each command writes the whole value, and every version counted toward the 64 MiB, and would have been logged.

**Fix.** When a block or a script passes the limit, the large values that it has since overwritten are dropped, and it is judged by the rest. No transaction that succeeded before is touched, and the log's format is the same.
The write that makes a collection is kept, since blocked clients are served in the order of those.

| other way | why not |
| --- | --- |
| Log patches, as the unreleased work does | It is faster, but a new kind of entry for every reader of the log |
| Drop a version at each overwrite | Every write would pay, and a command that fails needs the last one back |

**What it costs.** Each command still copies the value, and the transaction may hold 64 MiB before any is dropped.

**Why it was missed.** The simulation's values are small.

**Tests.** `LargeCommands.ABitmapCountsOnceInATransaction` and `AndOnceInAScript`. `Superseded.*` checks random writes against a model, and caught a first rule that dropped a string between two lists.
