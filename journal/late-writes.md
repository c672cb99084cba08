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

## Writes that seemed young

Three losses were known only by a line each: a closed client's write undid a newer one after a pause, with one shard (28.124, 28.125, 28.40) or several (28.122, 28.123), and a first fix had left a corner (28.41).
Their reports and that fix were lost. The bugs below were found afresh, and are probably those.

The rule above is sound if a write's age is right, and every one of these is a way for it to be wrong. They came from reading the code for each place where a pause can fall, from a sweep on simulated machines,
and from tests on real processes by a model that had not written the code.

| bug | how an old write seemed young, or its client present |
| --- | --- |
| 29.20 | A stall under 0.5 s did not count at all. Two of 0.3 s were enough, with every clock running |
| 29.21 | A host was paused with its clocks. That was noticed only for a pause of over 1 s, on a write's second try, over a link that had been up before. 28.41 is a case of this |
| 29.22 | The primary's time since boot stood still while the write waited there, so it never became late and was passed |
| 29.23 | A reply from before the close was taken to show that the client had only stopped sending |
| 29.24 | The client had closed and written again before the write came to its primary. It was young then, so it was kept, and nothing passed it while it waited to be late |
| 29.25 | With shards, only the main loop stalled. It reads a connection's first bytes |
| 29.26 | No stall was long, but the write lay for a second in the accept queue or in epoll's line, behind 9,000 busy sockets |
| 29.27 | The client sent the farewell of TLS and kept its socket open, as asyncio does |

### The fix

**A client's end counts unless its write is shown to be young.** Only a client that has ended needs its age known, so only it pays to know it.

1. **The age is an upper bound** (`redis/attendance.h`). Stalls from 0.1 s are added up, and 0.1 s more stands for those that are not seen. Once a client has ended, its socket is asked how long its input lay unread (`io/dated.h`).
   The kernel dates only the last data, so the waits to be accepted and in epoll's line are measured too.
2. **The look at such a client waits for another machine's clock** (`host/routing/looks.h`). It asks the neighbours, whose links are always up, and the nearest other. Each answer is held against that peer's last, by its time since boot.
   So neither a wrong wall clock nor a new link hides a pause, which was 28.41.
3. **A write that was passed starts again** if its primary's clocks stood still meanwhile, or its client has ended since the look.
4. **A write whose client had ended by the look is dropped once it is late,** passed or not, unless a reply has shown that the client is there. Any replies that it is owed are sent first, so `AUTH` is enough.

This does not bring 25.1 back. A forwarded write asks the clocks as it leaves, so the answer is usually there before the call back. A local one asks as it takes its place, and holds its keys meanwhile.
Nobody asks at the head of a line. The three checks of 25.1 held on real processes: after a failover, 3,775 writes a second from 3,804.

| check | before | after |
| --- | --- | --- |
| `AnyPause`: 100 random stories for each of four kinds of pause, with one shard and with three | 24 of 800 lost | none |
| The same with one shard, and 1,500 stories of each kind | not run | none of 6,000 |
| Random overlapping pauses of real processes, with clocks running | 18 of 1,025 | none of 1,341 |

### What it costs

- A write is late when it seems 0.4 s old. So a host whose writes take that long holds keys 0.1 s sooner, and a client that only stops sending can get `TRYAGAIN` that much sooner.
- Each batch that writes costs one `poll`, which took 0.24 us by itself. Each accepted connection costs a `getsockopt`. With the other last fixes, they [probably cost a tenth](timing-0.6.md#what-the-last-fixes-cost). An idle loop wakes 15 times a second for its pulse, and not eight.
- The write of a client that has ended waits for one round trip between hosts, if that host is its primary.

### Wrong guesses

- **That one peer's wall clock is evidence.** When it stepped forward, every other host refused ended clients for a second: 58 of 361 runs of `nc`. A wall clock now counts only if a second has stepped too, as when several machines wake together.
- **That a reply and the news of a standstill never share a microsecond.** On real processes they did in 5 of about 40 rounds, and the reply then counted as the later.
- **That the first clock to answer is enough** (29.140). Two machines stood still together, and one vouched for the other. The look now waits up to 0.1 s for each clock that is within 50 ms.
- **That the kernel's date covers the accept queue** (29.141). A later `PING` hid it, so that wait is read as the connection is accepted.
- **That only the drop needs the margin of 0.1 s.** In 1,200 stories, one had a pause of 87 ms and a slow link. The write did not yet hold its key, and the news of the close was on its way.
- **That the simulation's echo was the kernel's.** It took a reply to a closed socket for delivered, so five stories lost a write that Linux would not have. It now counts those bytes as untaken.
- **That 27.61 was a late pop.** With five or six shards, both pops were logged after about 0.17 s, and their client closed at 0.61 s. The test pauses the followers so that the pops wait for a clock, and here they went on without those two.

27.62 was real. A write that waits for a link to be dialled is late, and holds its keys. With shards that was the lot of a connection whose login came in two pieces, and of one that needed a further link after five idle seconds.
The main loop now waits for the whole login, and the poll for passwords keeps that link open.

### What is still beyond any rule

In each of these the hosts see just what they would if `echo ... | nc` had sent that write a moment ago, and that must run.

- **Time that no clock saw:** on the network, or in a pause of every clock that the host can hear. That includes a whole cluster on one virtual machine whose wall clock is not put right.
  A pause that only a peer's clock shows must also be longer than the round trip to that peer, and an eighth of the time between two heartbeats.
  If two wall clocks stand still together, which the promises exclude, the pause is seen only if a third answers within 0.1 s.
- **A close that follows a reply within 0.1 s, while the host is behind in reading that client.** The end of every large `nc` load comes just so, as reading makes room for it. It counts as a close that has yet to reach its host.
  Only another reply could tell them apart, and there is none to send. To keep a reply's last byte back for that might do it, and was not tried.

A check that the primary's epoch has not changed while a write waited for its ration, and the recall of a doubtful connection from its desk, came from reading. Neither has a test.

The trust in replies, and with it the bound about a close after a reply, has since gone: see [An end is an end](an-end-is-an-end.md).
