# 31.153, 31.150: a rebuild decided a rewind by what was absent

**Found by** a test of rewinds on real processes, by a model that had not written them. It timed its kills by etcd's log.

**How it showed.**

- 31.153: a rewind was killed between its claim and its swap, and the copy's hosts went down. The database served on, got a new password, and was dropped. After the loss of the catalog, a plain rebuild gave its name to the stale copy, which the old password opened.
- 31.150: the hosts of partition 0 missed the swap, and the other partitions were erased. A rebuild put back partition 0 alone, and `doctor` advised dropping the only whole copy.

**Cause.** Once the original's hosts had erased it, no record proved the swap. The rebuild guessed from whether the first partition was still there.

**Fix.** The deciding swap also marks the copy's claim as won, so the copy's hosts store the proof. Only that mark or the original's tombstone finishes a rewind. With neither, and some of the original gone, both sides stay frozen, and the rebuild says why. `--accept-loss --revive` chooses one.
`doctor` does not advise dropping a copy whose original lacks a partition.

**Tests.** `ReplacedAtALoss` in `tests/archive/replaced_test.cc`.

**Cost.** The swap writes the copy's record too. If no host of the copy's first partition hears of the swap before the catalog is lost, and the original's hosts erase it, the operator must finish the rewind.

**What is left.** A rebuild that hears from none of those hosts can let an original go on whose own hosts missed the swap too. If that is then dropped, and the catalog is lost again before the copy's hosts return, their mark finishes the rewind. This is by reading, and was not run.
