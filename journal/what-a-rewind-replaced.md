# What a rewind replaced

**The problem.** A rewind drops the original and gives its name to a copy. Only the original's tombstone said so, and hosts forget a record once they have erased its database.
So the loss of the catalog made [four bugs](bugs/30.121-a-rewind-and-a-lost-catalog.md). And whoever read that tombstone took it for a drop, which made [eight more](bugs/30.48-a-rewind-taken-for-a-drop.md).

**The rule.** A database's own record says what it replaced and what it will be called. One function resolves a name, and follows a rewind that is decided.

## How it works

1. With writes stopped and archived, the command puts a **claim** in the copy's record: the name, the version of the original's record, and the list of **forerunners**. It waits until a host of the copy has stored that.
2. The deciding swap is as before, but needs that claim, and marks it as won in the same transaction. If the original's record moves on instead, the copy's primary withdraws the claim within 3 s.
3. A rebuild makes the tombstones again from the list. Restores, purges, backups and the archive's janitor read them as they always did.
4. A rebuild takes a claim as won if the original's record says so, or the claim has that mark and the original has no later record. If a silent host may have one, that needs `--accept-loss`, and is listed among the losses.
5. With neither record, an original that is all there goes on. If any of it has gone, both sides stay frozen until the operator revives one.

`catalog::Resolve` follows `replaced_by`. For the second or so before the copy has the name, logins and commands wait.

## Options

Only the last was built, and later the first was added to it.

| option | why not |
| --- | --- |
| Mark the copy as the winner in the deciding swap itself | The original's hosts may hear of that swap, and erase, when the copy's have not. Nothing then has the name or the time of the switch |
| Have hosts keep tombstones | Every host of the original may be gone within `--keep`, and a new kind of file would need purging |
| Read the archive's notes in a rebuild | A rebuild must work while the store is down, and a note is written seconds after the switch |
| Have each reader use the heir's list | Eight places read tombstones, and the janitor would need a second set of terms |
| Fail a rewind's old connections with `TRYAGAIN` | Libraries that reconnect after a close take an error as final |
| A claim before the swap, and tombstones made again | chosen |

## What it costs

- Writers are held for one more write to etcd, and one sync at a host of the copy: in one simulated run each, the time from the stop to the swap went from 198 to 253 ms, and with three partitions from 399 to 381 ms. It was not timed on real processes.
- Each forerunner is some 40 bytes in the record of the first partition, which is in each of its archived objects. So the list ends at 64. After a rebuild, `db rewind` reaches no further back than that.
- A rewind under format 6 has no list until the upgrade is finished, so a rebuild before that loses its undo. A proof now asks every host for such a database's predecessors, a backup goes by the notes of usage, and `doctor` no longer advises dropping a copy whose original is missing.

## Wrong guesses

At first an original that had gone was taken as proof of the swap. But [a drop makes it go too](bugs/31.153-a-rewind-decided-by-absence.md).

The first swap did not check the claim. Of two runs of one rewind, the slower could store an older claim, the primary withdraw that, and the faster then decide with none. That was found by reading.
