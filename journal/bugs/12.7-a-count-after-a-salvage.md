# 12.7: a count was wrong after a salvage that was cut off

**How it showed.** `db salvage` was killed after it had given up a file. `HLEN` then said 5,000 of a hash with 4,752 fields, until somebody ran the command again.

**Cause.** A large collection's count is in its head, and only the command's last step counted again. The loss was announced in the database, but counts did not look.

**Fix.** While a loss is announced, a command that would tell the count of a large collection, or a rank in one, fails. The primary mends the collections 2 s after any step of a salvage, and 2 s after such a failure, which covers a new primary.
Mending and the steps take turns, so that it can't end an announcement whose file has yet to be given up.

**What lost.** Having every new primary look for an announcement would add a read of a file to each failover.

**What is left.** If the command is cut off while a damaged file with members remains, mending fails, and so do those counts, until it is run again. Only an operator may give up a file.

**Why the simulation missed it.** Some replica always has each file there, so its salvages give up nothing.

**Tests.** `UnfinishedSalvage.CountsFailUntilThePrimaryHasMendedByItself` and `SoDoesTheNextPrimaryOnceACountHasFailed`.

**Cost.** One more lookup for each count of a large collection, and for each push to a large list.
