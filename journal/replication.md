# Replication: what the rules became when they met the code

The starting point was PacificA with etcd as the configuration master: commit on every in-sync
replica, recover from one that stayed up or from two that restarted. A majority of three was ruled
out on paper. A write would sit on two disks, so if restarted replicas distrust their disks, all
three must return after a power loss. None of the choices below was timed against its alternative;
each was settled by a counterexample or by what it removed.

## Leases ride on the order of one connection

The plan was for each grant to carry a boot id and a list of per-database revocations. But a primary
is attached to a backup over one ordered channel, which dies with either process. So a revocation is
an ordinary `Detach` message, which the next `Pong` cannot overtake, and the channel is the boot id.
The price is that a reset connection reattaches every database on it, one round trip each, batched.

## Raise the epoch first, then fence

Fencing first needs each fence to be durable, and a rolled-back disk forgets it anyway. With the
compare-and-swap first, etcd is the record of every fence, and a restarted host reads it before it
talks to anyone. A poll before the swap keeps a hopeless candidate from deposing a healthy primary.
The poll and the fence are the same message.

An addition was to name the joiner's boot id. It does not need to. A joiner that restarts comes back
as "restarted", which is exactly how an in-sync replica that restarts is treated.

## Counterexamples that changed the design

- *Create a replica when a primary asks.* A primary sleeps through a move. Its old backup has erased
  its copy and forgotten the database. The primary wakes, attaches it as a new member, and commits:
  two histories. Replicas are now created only from the host's own part of the catalog.
- *Epoch 1 starts with everyone in sync.* If its primary dies before attaching anyone, the others are
  empty, so no witnesses, and a database with no data needs an operator. Now a database starts with
  an empty in-sync set, which means that nothing has been committed and anyone may lead. That costs
  one more swap, and made clones and restores the same thing as creation.
- *A joiner is sound once it has the entries.* It is admitted, power fails before its "I am a
  witness" record is on disk, and two good copies cannot elect. It now reports sound only after.
- *Commit an inherited entry as soon as all hold it.* A disk that is rolled back to an uncommitted
  entry of a later epoch would win the next election. This is Raft's figure 8, reached through old
  disks, and has the same cure.
- *Unlink a rewrite's inputs when its edit commits.* After a crash the replica has forgotten the
  commit, and its manifest names files that are gone. They now stay until the commit is on disk.

## A winner gets time to attach

A test under ThreadSanitizer once got an unknown outcome just after a restarted primary had served a
read. Logging epochs showed that in 100 of 400 quick restarts the primary won again, and a backup
deposed it within milliseconds. The first guess, that the backup skipped a primary it had found
silent, changed nothing (105 of 400). The poll failed because the backup had yet to redial. With
300 ms of grace after each new epoch the same count was 4 of 200, and the two that were traced were ordinary
handovers.

## Backups fetch files themselves

The first design had the primary ship files and attach a joiner while holding the manifest's lock,
so that nothing changed underfoot. It deadlocks: a commit holds that lock while it waits for a
backup that needs it to reattach. Now a backup always follows the log, fetches whatever its manifest
lacks, and holds its acknowledgement at an edit whose files are absent. Seeding a new replica,
catching up across rewrites and mending a damaged file are one loop (`holdings.cc`). The primary
still sends files ahead of an edit, so that tenants' writes never queue behind a transfer.

## Backups have no memtable

They keep the entries, which they need anyway for catch-up, and build the memtable if they are
elected. Replay is bounded by the flush size and overlaps the wait for the old lease.

## No key in the manifest

A slice's boundary is a key, or part of one. In a manifest it would reach checkpoints and log
records, which live up to half an interval longer than the rewrite that should have purged it.
Shortest separators do not help: between `key1` and `key2`, every separator contains one of the two
names. So bounds are not stored. They are read from the runs, lazily, and a key's name lives only
where its value does.
