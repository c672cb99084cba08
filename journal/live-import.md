# Live imports

A file is one moment, so a tenant had to stop writing for as long as [its import](import-and-export.md) took. The aim was seconds of downtime, with each of the source's
commands applied exactly once, and nothing lost in silence.

## Who follows the source

| option | verdict |
| --- | --- |
| The operator's command, until it is stopped | Not built. The move would depend on one terminal for days. |
| The primary, from the start | Not built. It would sort a snapshot on a loop that neighbours share, in scratch files that purges must answer for. |
| The command takes the snapshot, and the primary asks for the rest with `PSYNC` | Not enough. Redis keeps 1 MB for that by default. In the run below 7 MB were written during the copy. |
| **The same, but the command keeps what follows the snapshot, and relays it first** | Chosen. |

The offset is a key of the hidden family. It is in the first image, and changes in the same transaction as the writes. A piece of the stream says where it starts, and whatever
is already applied is passed over. So the command and the primary may overlap, a piece whose outcome is unknown is simply sent again, and the handover needs no protocol.

The source's address and password are in the record and not beside the offset, since backups and clones copy the data. Trouble goes into the record too, where `db show` and `doctor` find it.

A lost backlog stops the import. Starting again by itself would need the second option above.

## Expiry

The source renews a key 10 ms before its end, and that arrives 50 ms later. By then the key has gone here, and the renewal does nothing. A snapshot has the same trouble for as long as its import takes.

| option | verdict |
| --- | --- |
| Store expiries far in the future, and move them back at `--finish` | Not built. Every read, export and backup would have to know, and the downtime would grow with the data. |
| Hold the database's time still | Not built. `TTL` and `TIME` would be wrong, and tenants would see expired keys. |
| **Hide an expired key from tenants, but keep it** | Chosen, as a real replica does. Files already expired by one horizon, so it took a few lines. |

The cost is that purges wait for the source's `DEL`, or for `--finish`.

## Finishing

`--finish` catches up, waits a second, and catches up again. It seals the position only if no command came between. A source with no clients still deletes what expires, so those `DEL`s don't count.

A seal [lapses after 2 s](bugs/30.40-a-finish-that-was-cut-off.md) unless the record has changed by then.

## What real servers showed

The differential tests' random commands went to Redis 6.2, 7.0 and 8.8 and Valkey 9.1, 1,200 pipelines each. Redis 5 was not tried.

- Redis 8 passes on `HINCRBYFLOAT` as `HSETEX ... KEEPTTL`, which stopped the import. It is now read as `HSET`.
- `COPY` and `MOVE` can name a database that no `SELECT` has. That stopped it too, and now adds a family.
- A source doesn't tell its replicas everything: not that a consumer read its pending entries again, nor that a failed `BITFIELD` grew a string. These first looked like faults here.
  Compared with a real replica of the same source, there was no difference.

## Figures

One run, on a machine with a load of 90 on 32 cores, with no TLS and the data in memory. The source was Valkey 9.1, with 2 million keys and 35,000 `INCR`s a second.

| what | result |
| --- | --- |
| until the command returned, with a backlog of 1 MB | 5.2 s |
| in step again after its primary was killed | 0.2 s |
| `--finish` | 1.1 s |
| commands applied a second, in a burst of 300,000 | `SET` 177,000, `INCR` 106,000, `LPUSH` to one list 19,000, `ZADD` to one set 11,000 |

One transaction is under way at a time. A source that writes faster than that for long will fill its buffer for replicas, and the import then stops.

## `redis-cli --rdb`

`SYNC` is an ordinary read that replies with a whole snapshot, so it is bounded by a command's limits. Streaming a large one would need a host to borrow files for as long as a tenant cares to read.
That is left to `db export`.
