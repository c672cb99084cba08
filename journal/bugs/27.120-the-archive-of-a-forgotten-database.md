# 27.120: a rebuild erased the archive of a database that it had left out

**Found by** [a check of the merged work](../checks-of-the-merged-work.md), on real processes.

**How it showed.** A database's three hosts were lost together with etcd, so the archive had its only copy. `catalog rebuild` said that there might be more on those hosts. One `--keep` later, only the archive's label was left.
Until then no command of that cluster could restore it either.

**The cause.** The controller erased every folder that a rebuilt catalog lacked, since a dropped database's record is not put back. It took absence for a drop.

**The fix.** Such a folder is erased only if the store has a note that its database was dropped or left out, or if it has no snapshot. Any other is swept as that of a database which is down: the newest moment stays.
Receipts give the folder, so that an operator can delete it. `archive restore NAME --id` takes the cluster's own archive.

**What lost**, untried. Erasing once every host has been heard or wiped: an operator wipes dead hosts as a matter of course, and that says nothing of the archive.

**The cost.** If the note of a drop never reached the store, and the catalog is then lost, that database stays in the archive until an operator deletes it. Every receipt says so.

**Why the simulation missed it.** It never destroys all of a database's hosts.

**The tests.** `ForgottenSecret.*`.
