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

## 31.222: a won claim outlived the rebuild that undid it

**Found by** a test of that fix, by a model that had not written it.

**How it showed.** The original's hosts missed the swap, and the copy's went down with their mark. A rebuild let the original go on. It got a new password, and was dropped. After a second loss of the catalog, the copy came back under its name, with the old password.

**Cause.** Only the original's record showed that the swap had been undone, and the drop erased that.

**Fix.** Before the swap, the original's primary must have stored the stop of its writes. A rebuild that puts back a record with a stop leaves a note in the directory, which every host keeps. A claim to an earlier version is void, as it is beside a note that the original was overruled.
The copy then comes back only under its own name. To consult the archive was rejected, since a rebuild must work while the store is down.

**Test.** `ReplacedAtALoss.NorIfARebuildLetItGoOnAndItWasDroppedThen`.

**Cost.** Writers are held for one more call to the primary. Each such rebuild leaves one small note for good.
