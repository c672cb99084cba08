# Collections, scripts and messages

Celery, RQ, locks, rate limiters and leaderboards all failed at their first command, and django-redis counted wrongly without `EVAL`. All of
them had to work with the purge promise intact, at no cost to a tenant that stores only strings. The options below were weighed on paper. Only the
chosen ones were built.

## Purging members

A large collection's members lie in other slices than its key, and `SET`, `DELRANGE` and expiry never look at what they remove.

| option | why not |
| --- | --- |
| Read before every `SET` and `DELRANGE` | Strings would be slower, and `DELRANGE` would no longer take constant time |
| Notice a dead head when its slice is rewritten | The members' slice may just have been rewritten, so a purge takes two intervals |
| Let the worker drop orphans | It would need the heads, which are in other slices |
| **Look for orphans before a rewrite of members takes its inputs** | |

Two details keep `purged_through` true. The rewrite claims the time when the search began, not when it took its inputs. And the search also covers
unflushed members outside the slice, since a neighbour's bound may move and give them to it. With the search turned off, all ten cases of
`tests/engine/orphans_test.cc` fail.

## The shape of a large collection

| | an entry for each member | a counted B+tree of pages |
| --- | --- | --- |
| a write logs | the member and the head | a page at each level, 1 to 3 KiB |
| a rank, or an insert in the middle | linear | logarithmic |
| going backwards | the engine can't | the same as forwards |
| deleted members | a scan passes their tombstones | cost nothing: pages are read by number |

Hashes and sets need none of what a tree gives, so they have an entry for each member, in the order of its hash. That makes a cursor a plain number.
Lists, sorted sets and streams share one tree. Its separators are whole keys of live members, since a shortened one would outlive its member.

## Waiting

A pop that waited on the primary would be a write in flight for as long as it waited, so every failover would tell every idle worker
"outcome unknown". Instead the client's host waits with a read, and then tries the pop again.

## Scripts

Lua 5.1 can't yield across `pcall`, so a script has a stack of its own. One that passes a limit is never resumed. Raising an error instead
would not do: Lua runs an `xpcall` handler with hooks off if a hook raised the error, so the handler could loop for ever.

Debian's `cjson` and Lua's own pattern matcher are not used. The first keeps its buffer outside Lua's heap, and 60 nested pairs of one table
fill any memory. The second backtracks without calling a hook. Each has a replacement that pays as it goes, and is compared with `redis-server`.

## Messages

Keeping messages in the primary's memory would save a synced write for each. But `PUBLISH` inside `MULTI` or a script must take effect once,
and only on commit, though a transaction may run twice. As values that expire they get that for nothing, and outlast a failover too.

## What is not known

`make bench BENCH=collections` compares with Kvrocks, but has no figures yet. The sizes of a page and of a small collection are therefore
reasoned, not tuned. A script or a pipeline stores a tree's pages anew for each command, so a thousand single `ZADD`s log far more than one
`ZADD` of a thousand. Keeping pages until the transaction ends would save that.

A Celery worker that is told "outcome unknown" exits, where it would reconnect after a broken connection. That showed when its
acknowledgement met a failover. The test now runs it under a supervisor.
