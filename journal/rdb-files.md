# Reading and writing RDB files

Tenants move in and out by Redis's snapshots. `src/rdb` reads and writes them, and knows nothing of Neap's engine. [Imports and exports](import-and-export.md) use it.

| question | chosen | what lost, and why |
| --- | --- | --- |
| A library | None. liblzf [was too slow](import-and-export.md#why-two-of-the-three-miss-the-target) | Debian has no RDB parser for C or C++. |
| The reader's shape | Plain code that pulls bytes from a source and hands pieces to a sink | A state machine that is fed bytes. A stream nests four levels deep, and would need a state for each. The price is that a caller on a loop must give the reader a thread or a fiber. |
| Errors | The first one sticks in the input, and later calls give nothing | A `Result` from every number doubles the code. |
| What is no key's value: functions, a module's own data, idempotent producers | The sink is told, and decides | Refusing: Redis 8 ships with modules that may write such data into a file that has only plain keys. Skipping in silence breaks a promise. |
| What the writer makes | The plainest encoding of each type, at version 10 | Packed forms and compression. The server converts as it loads. |

## How it was checked

`tests/rdb/make_sample.py` filled Redis 6.2, 7.0, 7.2, 7.4 and 8.8, and Valkey 9.1, and noted what each said it held. The reader must agree with each.
Redis 5 writes the same version as 6.2, and was not run. A real server loads what the writer makes, checks it, and saves it again; that was done with
Redis 7.0, and once by hand with 7.4 for fields that expire.

## The servers disagree

A listpack's element ends with its own size. When that size is all ones, 16,383 or 2,097,151, Redis 7.0 and 7.4 give it one byte more than it needs,
and Redis 8.8 and Valkey 9.1 do not. With `sanitize-dump-payload yes`, each pair refused the other's form, and the newer two refused Redis 7.0's own file.
The larger size was not tried.

The reader takes both, since the longer form begins with a zero. The writer uses listpacks only for streams, where nothing else will do, and a word has only one
encoding. So a stream with a word of exactly 16,378 bytes can't be written for both. It is written for Redis 7, or with `--for-valkey` in the other form, and an export says which. With the other form,
Redis 8.8 and Valkey 9.1 loaded the whole sample and saved it unchanged.
