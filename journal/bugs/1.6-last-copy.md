# Bug 1.6: Repair, a move or a drain erased the last copy

**How it showed.** With the in-sync disks lost, the stale third replica was replaced by a spare, and erased itself.

**Cause.** A replica took "the record no longer lists me" for proof that a better copy exists. The controller counted any in-sync host that
answered a ping as a source.

**Fix.** A dismissed replica asks the in-sync hosts, and erases itself only when one shows all of its files and a log that is current or at
least as long (`host/custody/better_copy.cc`). `db accept-loss` can choose such a replica, and makes it a member again. From format 3 the controller
does not count unsound replicas as sources.

**Test.** The last five tests of `StaleSurvivorTest`.

**Cost.** One call for each replica that leaves; not measured. While a database has no whole copy in reach, its former replicas keep their
data, and a drain of their hosts waits.

**Rejected, and why it was missed.** Waiting for a later commit in the record, as first proposed, would prove only what was true then. The
simulation never loses two disks of one database.
