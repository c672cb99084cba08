# Checks of rewinds and live imports

A reader who wrote neither read the archive's log, `db rewind`, `archive restore` and the live import for ways to break them, and tried those on real processes.
The store was a folder, and the sources were Redis 7.0 and Valkey 9.1. The machine was busy, and nothing was timed.

Random kills found nothing. A rewind's drop and its renaming are so close that 80 kills aimed at that gap all missed it. A debugger's breakpoint hit it every time.

## Rewinds and the site's restore

| bug | what happened |
| --- | --- |
| 16.141 | A rewind ended while `db drop --receipt` was asking. The drop succeeded, and signed, with the database still serving |
| 16.142 | `--all` restored a database that had been left out, with old data and a revoked password, and did not say so |
| 16.143 | A rewind to before a split, or one that raced a split, undid `--partitions` |
| 16.144 | A rewind that a purge had refused left its copy serving the purged data, and `doctor` was silent |
| 16.145 | A rewind closed only subscribers' connections. The others said "the database was dropped" for good, so a pool never recovered |
| 16.146 | A rewind was killed after its drop, and its name was taken. `--all` then left out the live copy without a word |
| 16.147 | A `db drop` in that gap left the copy serving, and `--all` brought the database back |
| 16.148 | A second rewind brought back a purged value, and named no purge |
| 16.151 | A database was dropped while the store was down. `--at` a time after the drop succeeded without its last writes, though a time before it was refused |
| 16.152 | `--at` a time when the store was down gave a database with partitions a mark of 6 s earlier, at `--every 1s`. The check for a gap skipped the segment that the mark lay in |

All ten are fixed, and each was tried again on real processes. That second round found 16.152. After its fix, 9 of 40 times were refused for want of a mark:
eight in or just after the store's outage, and one just after a host's return and a new family. The other 31 were right.

These held:

- 120 restores of random moments, and of moments beside each fault, against a recorded history of five patched types with expiries that were set and removed.
  The faults were kills, a pause, a restart of all hosts, a move, a new family, splits, and a store that was down. Each copy was within 20 ms of the moment that it printed.
- 14 rewinds of four partitions under writes, with the command killed or a host restarted. Each of 7,257 acknowledged writes was in the result, or in a moment that undoes a rewind.
- The command, and then etcd, paused for 19 s just before the drop, which is longer than the hold. The undo had every acknowledged write.
- Erasure after a rewind, of ordinary, partitioned and split databases. Once `purges` said "every copy", the value was on no host and not in the decrypted archive.
- Drops while the archive was off, the database left out, or its primary dead: all stayed dropped after `--all`.
- Two rewinds at once: one won, and the other failed.
- A catalog that was rebuilt after a rewind, and in the gap. No live data was lost, and receipts said what was unknown. But the undo is gone, and a copy in the gap keeps its scratch name.

## Live imports

**16.140.** A purge during an import signed that whatever had expired had left every file. An expired value was on all three hosts, since only the source may delete it.

| option | |
| --- | --- |
| drop what has expired | Loses a key that the source has renewed in time |
| refuse the purge, or hold `purged_through` back | Deletions do leave. An import that outlasts an interval would raise alerts |
| **name those keys among the places that the purge did not reach** | Chosen. So does a purge that began before `--finish` and ended after it |

After `--finish`, `purges` says nothing of them. Their expiry counts from then, as the promise says, and the next purge removed them.

**16.149.** `GEOSEARCHSTORE ... COUNT 20 ANY` stored other places than the source in 3 tries of 5, and the import went on. It now stops.
Copying Redis's order of search would have tied the answer to one version's internals.

**16.150.** Ties come out in another order for `SORT ... BY ... ALPHA STORE` of a set, and for a geo search with `COUNT`. Most such commands have no ties, but nothing may differ in silence, so the import stops for all of them.

These held:

- `PFCOUNT`, `PFMERGE`, `HGETDEL`, `SET IFEQ`, `DELIFEQ`, stored unions and `FLUSHALL`. Only the count that a HyperLogLog caches differs, which `GET` shows.
- Commands that were replayed 3 s late, on small and large keys that had expired by then.
- A `MULTI` of 200,000 commands, and a script of 300,000. One of 80 MiB stopped the import, with none of it applied.
- A failover with 3 MB of writes stopped it with Redis's backlog of 1 MB, and `--finish` refused. With Valkey's 10 MB it went on.
- A full quota held it up, and it caught up once that was raised.
- Clones, templates, backups, exports and restores during an import. Splits and rewinds are refused.
- The source's password was in no listing, log or backup, and had left the hosts' folders after `--finish` and a purge. It stays in etcd's history, as the manual says.

## Relayed swaps, and the monitors' commands

`replication/relayed_swap` was only read. It needs the host's latest start and an equal record, so a restart or a replaced etcd makes it fail or do nothing.

`CLIENT KILL`, `INFO` and `SLOWLOG` go by the database's id, so neither a neighbour nor a namesake saw or closed anything of another's.
Ten clients that mixed them with pipelines and blocking reads through pauses crashed no host, and nor did `COMMAND GETKEYS` of every command with random arguments.

## Under AddressSanitizer

**16.101.** One kill left a gap in the log. The new primary flushed, the old one came back from an image, and was handed the lead within a second. It lacked the writes that the other had yet to ship.
A primary that is in no trouble now ships what it inherited before it hands over, or tries for 20 s.

The live import's test never ended: with the sanitizer, Neap applied commands more slowly than the source made them. That case now runs only on the release build, unchanged, and a slower source runs on every build.
