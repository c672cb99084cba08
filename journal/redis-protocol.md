# The tenants' protocol

Timings here are from a 32-core machine with a load average of 50 to 100, so CPU time is quoted where
it can be.

## A pipeline is one batch

Kvrocks with `WAIT 2` gains only about 2x from a pipeline of 16. To do better, a pipeline has to cost one
transaction, one log entry and one forwarded message. So a session gathers the data commands that have
arrived, the primary runs them and writes the RESP itself, and the client's host passes that on unread.
One batch is in flight at a time, which keeps the order without sequence numbers.

The price is that a batch fails as a whole. A refused one is tried again without its most demanding
commands (growth, then deletes), so a tenant over its quota can still read and delete. After an unknown
outcome its reads fail too: run again, they could see writes that the client sent after them.

`redis-benchmark -c 64 -r 100000 -d 100` against the primary of three copies, CPU of the host's loop
thread for each command, kernel included, three runs:

| | CPU | of which parsing, batching and replies (one profile) |
| --- | --- | --- |
| SET, pipeline 16 | 2.14 to 2.24 us | 16% |
| GET, pipeline 16 | 1.78 to 1.82 us | 10% |
| GET, pipeline 1 | 10.0 to 10.7 us | |

The kernel took 36 to 42% and cache misses in the memtable about 25%. So steps name their command in text
and are looked up twice, at under 2%, rather than by an opcode that two versions would have to agree on.

## Memory for replies

The test: 200 clients of one tenant each ask for a 4 MiB value 5,000 times and read nothing, and 200 more
stop just short of the end of a 16 MiB request. The tenant's share is 256 MiB.

| design | result |
| --- | --- |
| each batch may reply with whatever is left of the share | the batches, all in flight at once, each saw the whole share. A forwarding host reached 1.2 GB; on the primary, a second tenant was refused |
| each batch sets room aside first: 64 KiB, or what its connection lately needed, and 8x more each time that it is too little | the count was right, but the primary still reached 1.2 GB |
| the same, with no second copy of a large reply | 840 MiB. We had suspected the allocator; in fact the kernel takes most of a reply, and the unsent tail keeps all of it in memory |
| the same, counting a write whole until it is all sent | 285 MiB, for 267 MiB counted |

A connection's first large read pays for this with up to four more attempts.

## Turns

A host that holds its loop for half a second is deposed, and all of its tenants suffer. At first a turn was
a count: 256 commands, or 512 reads inside a transaction. Timing a PING beside the costliest commands we
could think of showed 93 ms at worst, except for `INCRBYFLOAT` on numbers of 4,000 digits, at about a
millisecond each: 564 ms, and the host was deposed. Turns now also end by the clock, read once in 32 reads
so that a usual pipeline never does. The same run then shows 64 ms.

Patterns run as a bit-parallel automaton for the same reason: backtracking would be quadratic in a 64 KiB
key. That is why a pattern is limited to 255 bytes.

## SCAN's cursors

Stock clients parse a cursor as a number, and a scan must resume by key, which doesn't fit in one. We
considered packing a key's first bytes into the number, but keys that share a long prefix would then never
get past it. So the host keeps the key under a random 53-bit number. An unknown cursor is an error:
starting again silently would be allowed, but behind a balancer that alternates hosts it would never end.

## What the checks found

- Random commands against redis-server 7.0.15 showed no difference. Two planted bugs, in `GETRANGE` and
  `KEEPTTL`, were both caught.
- Both Node.js clients hang for ever on a frozen host unless told to time out, and ioredis needs a separate
  timeout for sentinels. The test only showed that when the frozen primary happened to be the first
  sentinel, so now it always is. With timeouts, ioredis applied an `INCR` twice: it sends a command from
  its offline queue even after reporting it timed out. `docs/tenants.md` has the settings for all three.
- Fuzzing, three to five minutes a target, found two hangs in `Log::Open`, both behind the checksum: record
  numbers that go back, and ones that wrap around. Both are now treated as damage. A forged primary also
  trips a backup's invariant checks; that is left so, since members are trusted and stopping is the safe
  answer to a broken protocol.
