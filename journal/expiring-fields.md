# Hash fields that expire

`HEXPIRE` gives one field a time to live. The field's name and value must then leave every disk on time though nobody touches the key, `HLEN` must stay exact,
and the key must end with its last field for `EXISTS`, `SCAN` and `DBSIZE`, which never open a collection.

## Options

| option | why not |
| --- | --- |
| Keep each expiry in the field's value, and have the primary delete fields as they fall due, as Redis does | It is new background work. `purged_through` would have to wait for it, on full disks, after failovers and in the archive |
| Let a rewrite edit small hashes | Workers would have to understand collections, and a rewrite would no longer only pick entries |
| Keep the expiries in a counted B+tree, so that `HLEN` takes the logarithm | It compares stored times with the clock. Once a clock that was fast has been set back, it would count fields that the engine has removed. It also misses the engine's checks that a key never expires twice |
| **Make each field an entry with the engine's expiry, and count them in entries that expire with them** | Chosen: see [the layout](../docs/formats/collections.md) |

Only the engine ever decides that something has expired, so purging, wrong clocks, backups, splits and live imports needed no change.
The engine gained one call, `BoundByFamily`, because the key's own expiry now lies inside its head.

## The price

A hash with no such field is stored as before, and does the same reads and writes. The primary's CPU for a pipelined `HSET` went from 2.19 to 2.24 µs in a small one and from 2.86 to 3.00 µs in a large one,
and for `HGET` from 1.29 to 1.28 and from 1.47 to 1.58 µs. Those are means of three alternating runs on a busy machine, where runs of one program differed by up to 20%.

One that has any is large, so `HGET` takes two lookups. `HLEN`, `HRANDFIELD` and `WATCH` read every cohort.
This is the worst case, in which each field has a millisecond of its own, on a busy machine through a Python client:

| fields | `HLEN` | `HGET` | `HSETEX` in a script |
| --- | --- | --- | --- |
| 1,000 | 0.7 ms | 0.2 ms | 15 µs |
| 100,000 | 23 ms | 0.8 ms | 9 µs |
| 1,000,000 | 157 ms | 0.3 ms | 10 µs |

A field's expiry is part of a cohort's key, so it can't be put off when a slow write is logged late. Such a write is [dated](one-moment.md).

## What real servers showed

- Valkey 9.1 closes a replica's connection, with no error, if it has such a field and the replica has not sent `REPLCONF version 9.0.0`. Files had never shown that.
- A primary of 0.3 refuses a whole forwarded batch that has a command which it lacks. So until the upgrade is finished, the client's own host refuses these commands.
- Redis 8.8 takes options after the fields, and passes them on to replicas there. A live import moves them to the front.
- Redis and Valkey store these hashes in different forms, so an export takes `--for-valkey`. A file's version comes first, so the export first steps through the large collections to see whether it needs either.

The tests compare 6,000 random commands with Valkey 9.1, follow one that is being written, and load the export in it. The import, the export, `DUMP` and `RESTORE` were also tried once by hand with Redis 7.4 and 8.8.
