# Checks of imports, exports and patches

Someone who wrote neither read the code of [imports and exports](import-and-export.md) and of patches for ways to break them, and then tried those on real processes, on a busy machine.
No data was lost, no reply was wrong, and nothing crashed. The three faults were all in what a purge says of files outside the cluster.

## Found and mended

| bug | what happened | the fix |
| --- | --- | --- |
| 15.81 | No spelling of `db backup --forget` reached an export, whose place had a prefix. Behind that, a new export to a forgotten place was not noted until it was whole, so the part that a kill leaves would have gone unnamed | Exports and backups name a place in one way. A forgotten note is replaced before the first byte is written |
| 15.82 | `--forget` took a folder with no index for destroyed, though a first backup has none until its end, and a killed one never. Nothing noted it again, so purges said "every copy" | It refuses a backup or an export that has been begun, and a backup always stores its note as it ends |
| 15.83 | A purge of an imported database said "every copy" while the file held all of it. Only the manual warned | An import notes its file, as a restore does its folder |

A database that is imported from an export is not related to the exported one, since the file carries no identity. The manual says so.
An import from a pipe has no file to name.

## What held

| tried | how it was judged |
| --- | --- |
| About 260,000 random commands of every type, in transactions and scripts, with many small changes to large strings. Meanwhile primaries or all hosts were killed, paused and moved, with purges and exports. After every three such events the data went on in a clone, a restore, an import of Redis's file or an import of its own export | All contents against Redis 7.0, 22 times. A counter in each transaction showed that it took effect once. Exports were also loaded in Valkey and Redis 8.8. Replies were compared too, but in the first 210,000 the order of scans hid any other difference |
| 99,000 such commands in plain pipelines through every host, with 16 MiB of memory and 8 MiB of cache | Each reply, and all contents after every host was killed |
| 28,000 through a rolling upgrade from 0.3, `--finish`, and two failovers. Exports and imports with old, mixed and new hosts | The same |
| Long scripts that race short writes to one sorted set, list, hash and stream, while `SETRANGE` changes both ends of a 2 MB string | Readers checked sums, orders and both ends. A replay gave the same contents |
| 3,000 small changes to imported collections past a quota, then a kill | Redis took just the 2,697 that were accepted, and agreed |
| Files and `DUMP` payloads of Redis 6.2, 7.0, 7.2, 7.4, 8.8 and Valkey: empty names, each width of integer, extreme scores, ids and expiries, empty streams, pending entries that were trimmed, database 63 | Contents after the import, after `RESTORE`, and after an export back |
| A million keys and four collections of 700,000, in slices of 64 KiB; an empty file; values at and past the limits | `DEBUG DIGEST` after the round trip, or a refusal that names the key |
| 2,244 damaged payloads with sound checksums, and 161 damaged files with none | No crash. A refused `RESTORE ... REPLACE` kept the old value. What was accepted could be dumped or exported again |
| 10,900 markers in imported data, removed in twelve ways, then purged | None was left in any node's folder or log |
| In mid-upload: the command killed or stopped, all hosts killed, a drop, an import of another file, a lost catalog | The database was whole or did not serve. After a drop, no byte was left |
| Nine imported databases damaged on every replica, salvaged and exported | A real server loaded each file, and held what Neap did |

The first four were run again once writes ran in rounds and replays off the loop: 82,000 commands through faults and copies, 194,000 in pipelines, and 38,000 through the upgrade. Every reply and all contents agreed.

The comparisons leave out what differs by design: the order of sets and scans, idle times, and `XINFO`'s `lag`.

## Tests that were changed

Those up to the archive's arrival are as strict as before, or stricter. Bug 12.81's expected failure became a plain check, for two hosts.
One test of old expiries now expects the restore to be refused, and a new one keeps its former assertion. The simulation only gained load and checks.
Its export and import draw on the same allowance of copies as its clones and restores, so a trial that has them makes fewer of those.
