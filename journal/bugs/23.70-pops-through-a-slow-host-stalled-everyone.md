# 23.70 and 23.72: too many looks for a slow write's client, and one too few

What was left here is cured by [the rule for late writes](../late-writes.md), which makes no second call that anybody waits for. `NorIfAClientOfThePrimarySharesItToo` is an ordinary test.
Writers of a late write's keys, and scripts, still wait for it: see 26.72 there.

**Found by** a test of the fix for 23.1 on real hosts, by a model that had not written it. No release had 23.70.

| bug | how it showed | the cause |
| --- | --- | --- |
| 23.70 | Eight clients of a host 0.15 s away looped on `LPOP` or `INCR`. Any `SET` at the primary then took 2 s | All requests wait for a second call back. Every pop made one, and so did a write behind an earlier one of its key. Each made a third as it ran again, holding the writers' turn |
| 23.72 | A closed client's slow `SET` landed after a script that deleted by pattern | Only reads of single keys counted as passing it |

**The fix.** A write that was announced earlier has not passed a later one. A pop that has only just been called back about is not asked about again, unless it was passed.
Nor is a write that runs again at once and has kept its place among the writers. The `SET` now takes 3 ms. A writing transaction that scans keys counts as having used them all.

**The cost.** Over a slow link, a pop takes its element if the client closes while the answer to the first call back is on its way. A second call only moved that window later.
It also does if the client closes while the pop waits for its database's ration of operations or for another host's call back.

**What is left** of 23.70. If clients of another host write the same key, the slow host's writes really are passed, and all requests wait for about one round trip to it.
To hold only the writers of those keys would cure it. That needs a wait by key in the engine, and was not tried.

**The tests** are `DepartedClients.ThoseOfASlowHostThatShareAKeyHoldUpNobodyElse` and `ASlowWriteDoesNotUndoADeleteByPattern`. `NorIfAClientOfThePrimarySharesItToo` is the expected failure.
The simulation judges no such latency, and allows a write whose connection broke to land later.
