# 25.35: an import from a server could not be run again

**The cause.** Without `--follow`, any database of that name was refused, even the empty one that a killed run had left. It was also known by its snapshot's checksum, and no two of a server's snapshots are the same.

**The fix.** An import from a server is known by the server's address, as one with `--follow` was. A repeat uploads a new snapshot. If the first run's had arrived after all, and its data differs, the repeat says that the name is taken: it never passes off an older moment as its own.

With `--partitions`, some may have the first snapshot already. Nobody can log in before all have their data, so a repeat drops the unfinished database and begins again, as a clone does.

**What remains.** Without partitions, a repeat is refused if the source will not say how many numbers it has, and has since used one that the database lacks. Drop the database then.

**The tests.** `LiveImport.OneMomentThatWasCutOffBeforeItsUploadCanBeTakenAgain` and `SoCanOneWithPartitions...`.
