# Partitions

A database must fit on one disk, and has one primary. The aim is 50 TB and 1.5 million requests a second for one tenant. This page has the
design, what is built, and what is left.

[Routing](routing.md) and [splitting](splitting.md) have pages of their own.

## Slots, not key ranges

The bound of a range is a key's name. It would stay in etcd and in every router after the key was deleted, which breaks the purge promise.
Cluster clients need Redis's slots anyway. The price is that `RANGE` must ask every partition.

A partition is an ordinary database with a set of slots. It begins with `Settings::first_slots`, and its first edit stores them in the
manifest. From then on only an edit changes them. Committing an edit before serving would have needed a new step in a primary's start.

`Transaction` notes the slot of each key that is read or written, and `redis/slot_check.h` judges each command, script and block by that.

| it used | answer |
| --- | --- |
| keys of two slots, even of one partition | `CROSSSLOT`. Nothing changes, and `pcall` can't catch it |
| a range, in a script or a block | `CROSSSLOT` |
| a range, by itself | this partition's part of the answer |
| one slot, of another partition | The batch ends there, with `Footer::foreign_slot`. The step's reply is `ForeignSlotError` |

Neither check would do alone. The command table misses a script's keys and those of `SORT ... GET`. The transaction misses the second key
of a `BLPOP` whose first has data, so a program would fail only sometimes. `Engine::Log` also refuses a foreign key, from any writer.

A `Transaction` that wraps the real one was the other option. It needs no hook in the engine, but a virtual function that is added later
would silently get its default. The hook costs an ordinary database one test of a flag for each key. That was not timed.

## The first partition stands for the whole

| option | cost |
| --- | --- |
| A record of the tenant, apart from its partitions | No host holds it. So a rebuild, a login while etcd is down, reserved names and the proof of a drop each need a second mechanism |
| The map in every record | 1,024 maps of about 7 KB, four copies of each, and a split changes them all |
| **The map in partition 0, which has the tenant's name** | That record is about 7 KB at most |

The others are named `big:1` and so on, and their ids are derived from the first's. So whoever repeats a creation makes the same records.

etcd takes 128 operations in a transaction, and one record takes four. So each change is decided in the first's record, and then carried to the
others: by the command or, if that is killed, by the controller's `PartitionKeeper`.

- **Creating.** The first takes the name, along with the key `neap/creating/<id>`. The others are added only while that key stands. A drop
  removes it, and so does the loss of the catalog. So no partition appears after a drop, and a frozen one is never made anew, empty. The passwords
  come last, so nobody can have used an unfinished database. Only the command finishes it.
- **Changing.** Every partition takes the passwords and settings of the highest edition. It is not always the first's, since a rebuild may put that
  back as it was a moment earlier. A change is refused while a partition is missing, or two families could get one number.
- **Dropping.** The first is dropped first. Waiting to drop it last would let one host that is down hold up its erasure. If the catalog is lost
  just then, the others outlive it. They keep the name, and `db drop` finds them by it.
- **Purging.** Each partition gets a request by its own time. The whole is purged through the earliest, and through "unknown" if one is missing.

With a real etcd and four hosts on one busy machine, 1,024 empty partitions took 2.9 s to create and 11.5 s to drop. Four took 0.4 s and 0.7 s. Each is one run.

A tombstone for each partition that a drop does not find looked simpler than the key. But after a rebuild such a partition may only be frozen,
and a tombstone with no holders would claim that it was erased.

`db move` takes one partition, such as `big:3`, or `big:0` for the first. `show`, `why`, `verify`, `salvage` and `accept-loss` take one or the whole.
The others take only the whole. `Cluster::Find` gives just the first partition, so a new command must use `FindPartitions` or `CheckNotPartitioned`.

### Quotas

Each record has the whole's limits, and its settings have its share, so the engine and the router enforce them as before. With even shares, a tenant
that has one hash tag and five partitions could use a fifth of its bytes. So the controller moves the shares after each round of usage reports:
each partition gets what it uses, and what is free goes half evenly and half to where the data is. In the test, one slot then takes 90% to 125% of the limit.
Rounds are 5 s apart in a small fleet, and up to 10 min in a large one. That was too slow, and `--max-ops` stayed divided by slots. So a partition now [asks for more](bugs/25.32-limits-divided-by-slots.md) before it refuses.

### Placement

After zones and machines, a host is chosen for having few partitions of the same database. A new primary goes where that database has fewest. In the
test, 24 partitions on 12 hosts lead 2 on each, though 3 of the hosts are empty. With 6 more hosts, balancing leaves 4 replicas and 1 or 2 primaries on each.
This comes before keeping a host's peers few, so a wide database can raise those past the usual bound. Its effect on a large fleet was not measured.

## The barrier

`admin::ExportPartitions` makes one call to each primary. Each flushes, waits for the others, holds its writes, waits again, and takes its snapshot.
All state lives in that call, so nothing is left if either side dies. A hold lapses after 1 s. A snapshot still counts if it has no entry from after
the lapse, so only the start of the last flush must fit in that second. Otherwise all try again.

The first version hung when a host lost power during the call. The host came back and answered pings, while the silent channel learned nothing.
The command now sends something on each channel twice a second.

An ordinary clone's primary exports its source by itself, at a moment of its own. So a partitioned clone is made like a restore: the command keeps the moment
on loan, and has each new partition fetch its files from the lender. If a lender dies, the unfinished copy is dropped and begun again. Its files are not
sealed, so a clone must also outrun their purge. Both matter at 50 TB. The cure is to fetch all files first, keep them across moments, and only then begin to serve.

## Backups, restores and exports

`ExportWhole` gives one moment of any database, as a list of images, and an ordinary database's list has one. So the backup and the export each have one path.
`BorrowedFiles` reads that moment's files for both, oldest first over all partitions, with sealing. `CopyPartitions` makes the new database for a clone and for a
restore, which differ only in how a partition is filled. A restore's moment can't be lost, so a repeat keeps the partitions that have their data.

| layout | cost |
| --- | --- |
| A folder for each partition, each an ordinary backup | No one rename commits them all, so a kill leaves a mix of two moments. After a split, the new half copies every file again |
| **One index, and one folder of files** | A new version of the index. Ordinary backups keep the old one, byte for byte, so 0.3 still restores those of format 3 |

Splits shaped four things.

- The catalog's map can lag behind a split, so comparing it before and after the barrier proves nothing. A copy's map comes from the images, and a moment counts only if they cover each slot once.
- A child that has no data of its own is left out of the barrier. So a split that is stuck before its edit stops no backup.
- Two halves name the same files. Each is fetched once, from one of them.
- A file may hold stale keys of the other half. The export skips those. The check of what a repeat would destroy looks for each old key in the partition that now has its slot.
  Comparing partition with partition would call every split the loss of half the data.

The note that purges name is kept once, under the first partition's phase seed. Purges and receipts add up what all partitions find, so it covers those that are split off later too.

`db create --from` is a clone with other phases and a password of its own. Each of its partitions lists the seed of the template's first.

An export writes one partition after another, so it selects each Redis database several times, which the format allows.

## What is left

**Smaller things.** `rewrites --events` names the partition in each row, since a row is one slice's. A rebuild that accepts loss lists what each partition would lose.
If all disks of one partition are lost along with the catalog, the rest serve and can be dropped, but nothing replaces it, and the database can't be changed.

Merging partitions, and transactions across them, are left out. One needs a copy key by key, and the other two-phase commit.
