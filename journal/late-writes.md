# One rule for late writes

## The problem

A client that gives up closes its connection, and often writes again. Its first write must not land after the second. Version 0.5 had a fix for each scene: every wait reported itself, list pops were a class of their own,
and a write that had been passed called its host back just before logging. Five scenes were still open ([23.1](bugs/23.1-a-late-write-passed-by-a-newer-one.md), [24.2 to 24.4](bugs/24.1-waits-that-were-not-counted.md), [24.90](bugs/24.90-slow-pops-for-nobody.md)).
And that call made busy databases collapse and lose jobs ([25.1](bugs/25.1-late-writes-made-each-other-late.md)).

## The rule

1. **A request's age runs from when its bytes were read,** or reading was paused, or the loop stood still. At 0.5 s it is late. No wait reports itself (`redis/attendance.h`).
2. **A late write's client is looked for once, after the write has reached its primary.** For a forwarded one, the call back that it needs anyway is that look.
3. **A late write holds its keys.** A write waits for those that were late when it came (`host/write_order.h`).
4. **It is dropped at the last moment if its client is known to have gone,** and it was passed or would take something. Nothing is asked for that.

Steps 2 and 3 are enough for a client that closes after 0.5 s. Either the close came before the look, or the newer write comes after the old one, and waits.

No failure feeds itself, because a write waits only for those that came 0.5 s before it, and none of those waits for a round trip of its own at the head of the line. Call backs and the clocks' answers travel while it queues.
That is why the wait is in the engine, after the request has asked the clocks, and not in the router before it.

Keys come from a batch's text, since a write may be late before it has ever run. They are found only when another write comes. A usual write pays for two readings of the clock, a link in a list and a counter; a forwarded one also for an entry in a hash table.

It retires `engine/recent_writes.*`, `MustLookForClient`, `WatchWrites`, `Insist`, `CallAgain`, `TooLate`, `only_late`, `OnSlowAnswer` and the calls of `OnHeldUp`. It was meant to remove more lines than it added, and does not: it adds about 200.

## What it gained

These are the real-process checks of 25.1, with hosts 3 ms apart. The figures for 0.5 are from the bug's report.

| load | 0.5 | now |
| --- | --- | --- |
| 2,000 forwarded clients on 100 counters, 20 s after one slow script | about 100 writes a second, from 3,900 | 3,915, from 3,821 |
| 1,000 producers and 200 blocked workers | pushes take over 3 s, and jobs are lost | 0.03 s, and none is lost |

The second row includes [the change to busy queues](busy-queues.md).

## Wrong guesses

- **That holding keys makes a last look needless for a plain write.** A client with a timeout of 0.1 s writes again while its first write is still young, and passes it. Version 0.5 handled that, so the first draft was a regression (26.71).
  A model that had not written it found that on real processes. Step 4 now asks whether any later write of the database has gone first. The test is `DepartedClients.NorDoesOneThatWasPassedBeforeItWasLate`.
- **That asking about all late writes every 50 ms is soon enough.** In `APrimaryThatLackedItsBackupsPopsNothingForThem` the client closes just as the wait ends. A forwarder now tells of a close at once. The calls remain for what it can't tell of.
- **That an end which is seen under 0.5 s after a reply is a client that only stopped sending.** By reading, that would have left 24.4 open over a slow link. An end that comes 0.5 s after the last input now counts, whatever was sent before it.

## Options that lost

None of these was built.

| option | why |
| --- | --- |
| Keep the second call, but give up the writers' turn for it and share it | The write then runs again on a busy key, and is stale again. It also does nothing for a close that is hidden behind input |
| Drop every late write whose connection has ended, at the last moment | A bulk load under `--max-ops` that closes its sending side looks just like that. Loads of 6,000 and 8,000 such writes now get no error, as in 0.5 |
| Every waiting write holds its keys, late or not | A slow host would slow every writer of its keys, which `SlowForwarder` forbids |
| A late write holds the whole database | That is 23.70 again |
| [The patch for hidden closes](bugs/23.1-hidden-close.patch) | It adds a second history of keys, and keeps the call that caused 25.1 |

## What it costs

- **Scripts wait for every late write** (26.72), since they may use keys that they don't declare. One that declares none holds every key. Beside a host 0.15 s away whose 30 clients pipeline, scripts at the primary fell from 126 a second to 63, and their worst time rose from 0.02 s to 0.31 s.
  Beside that host's keyless scripts, `SET`s fell from 202 a second to 89. A batch with over 512 keys holds every key too.
- A stall of 0.5 s now counts, where it took 1 s. So a host wakes eight times a second, and not four, and a client that only stops sending gets `TRYAGAIN` a little more often.
- A forwarder of 0.4 gives its writes no numbers, so it can't withdraw one. Version 0.5 sent such a write back if its primary had been unready for 0.5 s. Until `upgrade --finish` it now keeps its order, but a pop is made for nobody.

## What no rule can cure

- **The write has not reached its primary, and the close has not reached its host.** The nodes then see just what they would if a live client had sent that write last.
  To refuse every such write that is slow to cross is what causes [22.191](bugs/22.191-pipelined-large-writes.md), which stays open.
- **A write that is done within 0.5 s.** Its client looks like `echo ... | nc`, whose writes must run.

Both are linearizable, since an unanswered write may take effect at any later time.

A read that a desk holds for confirmation is a wait too, so desks pass on when they read the input behind it. That has no test of its own.
