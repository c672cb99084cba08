# 9.951 and 10.1: blocked consumers missed an entry that was added and then trimmed

**Found by** a tester of the fix of [9.701](9.701-between-two-vigils.md). A review of that code found 10.1, the last three causes below, and a tester of clients met the first and the last of those too.

**How it showed.** Three consumers of a group blocked on streams `a` and `b`. One pipeline added an entry to `a` and two to `b`, each with `MAXLEN 1`. Redis gives each consumer one. In Neap one entry was trimmed unseen.
So it was at one stream that had once had 300 entries, in over 90 rounds of 100. With six producers, 16 consumers got 498 of 893 entries.

**The causes.**

- A woken reader left the line at all of its keys, and was expected back only at the one that woke it.
- A vigil compared digests of the stream's head. A large stream that has been trimmed to one page keeps the same head through an `XADD MAXLEN`, so the vigil slept on past the entry, and gave up its precedence.
- No transaction gave way while any held writers off, not even on its own second run. A client that blocked meanwhile was not noted at all.
- A trim ignored readers that were woken after it came, as by another producer.
- A taker that was woken at one key and took from another left the first to whoever came next.

**The fix** is one rule, in `engine/sleepers.h`. From its first try until its answer, a client has a place at each of its keys. A try changes those places only once it has taken effect. A vigil sleeps only if they show no unseen put.
[9.952](9.952-a-wait-that-had-ended.md) has how they end. A transaction that must give way while it holds writers off gives up its turn and starts again. A trim waits for as long as it would remove an unseen entry, whenever that came,
and so do `DEL`, `UNLINK`, `RENAME` and the flushes. A taker that leaves passes its precedence on.

**A wrong guess.** The large stream was put down to tries that gave up their places before they were known to commit. Mending that alone changed nothing: 96 rounds of 100 still missed.

**The tests.** `RightAnswers.SoDoesOneThatWaitsAtTwoStreams`, and `tests/host/precedence_test.cc`. The simulation missed it because its clients never trim what another waits for.

**The cost.** Producers that would trim unseen entries now take turns, with a round trip each. Three hosts shared a busy machine with 16 blocked readers and six producers, all in Python, for one run of 4 s:

| producers | readers | rounds before | after |
| --- | --- | --- | --- |
| `XADD MAXLEN 1` | `XREAD` | 3,539 | 1,084 |
| `XADD MAXLEN 10` | `XREAD` | 3,086 | 3,201 |
| `XADD` and `EXPIRE` | `XREAD` | 3,355 | 1,705 |
| `XADD` and `DEL` | `XREAD` | 2,921 | 2,212 |
| `XADD` | `XREADGROUP` | 3,508 | 3,776 |
| `RPUSH` and `LTRIM` | `BLPOP` | 2,432 | 2,455 |

In format 3 the primary now chooses the time that names a wait. No field was added.
