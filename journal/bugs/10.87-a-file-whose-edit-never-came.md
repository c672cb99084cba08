# 10.87: a backup kept a job's abandoned output past the deadline

**Found by** a sweep of the simulation: seed 1035648 of edf3ce0.

**How it showed.** At an interval of 30 s, a deleted key's name was in a file on both backups half a second after its deadline. `purged_through` is held back by such a file, so nothing false was claimed.

**Cause.** Backups fetch a job's output before its edit. This edit never came, and the primary removed its own copy at once. The backups kept theirs for a quarter of the interval, up to 30 s. That is more than the
allowed lateness at intervals from 25 to 500 s.

**Fix.** They keep it for no more than half of the lateness.

**Test.** `Spares.AFileWhoseEditNeverComesLeavesAFollowerWithinTheLateness`.

**Cost.** At intervals from 11 s to 18 minutes, a backup gives up on a late edit sooner, and then fetches its files again.

**Wrong guess.** That a range delete's bound had outlived its slice's rewrite. The trial prints its figures after the file has gone, so they looked like a false claim.
