# 12.2: `DBSIZE` gave a count that the database never had

**How it showed.** Beside `RENAME`s in a database of 50,100 keys, `DBSIZE` and `INFO keyspace` said 50,000 or 50,200.

**Cause.** The client's host asked for one page after another, and added them up. A key that moved between two pages was counted twice, or not at all. The manual allowed that, so no check looked for it.

**Fix.** `engine::Census` pins the family's runs and memtables, and each request counts one more page of those. Until the last, it answers zero and a ticket, so a host of 0.3 adds them up correctly too.
A ticket admits only views that were taken after the first request came. If the memtable changes under a view, the count starts again on a copy.

A view keeps files on disk that rewrites have replaced. It is dropped when one of those is due, when an operator asks for a purge, when a disk is short of space, or when nobody has asked for 8 s.
Slices are counted in the order of their deadlines, so that is rare. The fourth drop in a row is a `TRYAGAIN`.

| rejected | why |
| --- | --- |
| Lay later writes over the pages, as `KEYS` does | That needs the names of all the keys that were counted, and ends at a million. |
| One transaction, as inside `MULTI` | It holds writers off, and must end within 4 s. |
| Keep a running count | Every `SET` would have to read its key first, and keys expire unseen. |
| Count in the background | No tenant would be charged for it. |

**Tests.** `Counting`, in `tests/host/counting_test.cc`.

**Cost.** Under writes, a count of over 8,192 keys copies the index of the active memtable. A view can keep two memtables after their flush, outside the host's budget; a database has one view at a time.
