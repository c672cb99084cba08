# 12.8: `purged_through` left out the original of a copied folder

**Found by** a search of the disks after a purge. The first fix had [purges name that folder](../unread-folders.md), and gave the promise an exception.

**How it showed.** A host moved to a copy of its folder. `purged_through` then passed an overwrite whose old value was still in the original.

**Cause.** The figure went by a database's holders. A former folder is listed apart from those, so that no purge waits for it.

**Fix.** `Account::Through` is unknown while the record lists a folder of which nothing is known. That ends when the folder is given up. The exception now covers only a clone of a whole machine, which looks like its reboot.

**A wrong guess** had kept this open: that counting the folder would also have its databases called late. The figure, lateness and `db purge --wait` are three questions, and the last two still go by the holders.
Holding the figure at the holder's would say more, but the copy may be the older of the two, and records of 0.4 keep no figure for an original.

**Cost.** After a host's folder is moved to another disk or machine, its databases have no figure until `--give-up-folder`. So it is for a folder that could not be read at a start and was then replaced.

**Why it was missed.** The simulation and the audit excused what the promise did.

**Test.** `AnUnreadFolder.CountsIfItsHostHasMovedToACopyUntilItIsGivenUp`.
