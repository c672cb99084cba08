# 23.1 and 23.2: when to look for a slow write's client

The fix below caused [25.1](25.1-late-writes-made-each-other-late.md), and has been replaced by [one rule](../late-writes.md). That also cures what was left: both expected failures are ordinary tests.

**Found by** tests of stalls and slow links on real hosts, by models that had not written the code. No release had them.

| bug | how it showed | the cause |
| --- | --- | --- |
| 23.1 | With the backups paused, a client gave up `SET k old EX 1000`. Its next `SET` was acknowledged, and then the first landed | The first waited for other clocks, and the second passed it |
| 23.2 | The same, over a link with a delay of 0.4 s | The client closed while the answer to the call back was on its way, and other requests no longer waited for that |

Each wait had its own look at the client, and two new waits had none.

**The fix** is one rule, at the moment of logging (`MustLookForClient`). If a write is 0.5 s old, and others have passed it or it pops from a list, its client is looked for again.
A forwarder is called back for that, and later requests wait for the answer.

By default any write counts as having passed. A forwarder announces a write of over 64 KiB, or one over a link of over 20 ms, and the primary then keeps the hashes of the keys that others use (`engine/recent_writes.h`).
Keys that a write only read count too, or a `DEL` that found nothing would be undone.

| option that lost, none of them built | why |
| --- | --- |
| Send a late write back to its host | A slow script on a busy key would be late at every try |
| Ask the memtable when the key was written | It forgets at each flush, and knows nothing of a delete that found nothing |

**The cost.** A reading of the clock for each write, a small message for each announced one, and a hash for each key that is written while one is under way.
A write that is slow and has been passed costs its database a round trip to its host, for each run. A client that has closed only its sending side gets `TRYAGAIN` for such a write.

**What is left.** Before format 5 a forwarded write can't be withdrawn, so only the primary's own clients are looked for.
A client whose end is behind unread input counts as present, unless its write took 0.8 s to cross.

**The tests** are `DepartedClients.AWriteThatWaitedForTheClocksUndoesNoNewerOne` and `NorDoesOneWhoseCallBackIsAnsweredSlowly`.
`NorDoesOneWhoseCloseIsBehindMuchInput` and `NorDoesOneThatIsForwardedBeforeFormat5` are the expected failures. To refuse every passed write with input behind it would fail bulk loads, as in 22.191.
The simulation and the audit allow a write whose connection broke to land later.
