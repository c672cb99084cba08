# One moment for each transaction

**The problem.** A transaction fixes its time as it begins, and readers go past it until it is logged. So a slow one had two moments. Bugs [9.101](bugs/9.101-late-writes-expired-early.md),
[10.5](bugs/10.5-too-slow-to-run-twice.md), [11.5](bugs/11.5-time-from-before-a-wait.md) and [12.3](bugs/12.3-an-expiry-that-moved.md) all come of that. Each fix had added a condition to one loop, and the last weighed a run's work against its wait,
which made the error smaller and not zero.

**The rule.** Either moment will do, if the transaction is true to it.

- One that only starts times to live belongs where it is logged, and those lives are put off.
- One that tells or stores its time is *dated*, and belongs at its start. What it read is checked anyway. So it can be placed there unless somebody has *passed* it: has read or written, over 25 ms later, a key that it writes.
  If so it is run again while everyone waits.

`Decide` in `engine/verdict.cc` is the whole rule, with no I/O. `Accesses` notes keys only while some write is over 25 ms old. `Transaction::now()` dates a write, so a new command is right unless it opts out.

| option | why not |
| --- | --- |
| Run every slow dated write again, with readers held off | Its second run holds the turn, so the next ones wait, and are run again too, for as long as the load lasts. When that happened in the first fix of 11.5, a `SET` beside eight looping scripts of 50 ms took 0.5 s in place of 25 ms. Every `XADD *` dates its script. |
| Never put a life off, and treat every time to live as dated | It is the least code. But a large `SET EX` of a key that is being read, or any slow write in a family with a TTL, would run twice and hold up readers. |
| Count any other request as passing it | A busy database always has one, so this is the first option again. |
| Make only the readers of its keys wait | Its keys are not known until it has run. |

The last three were judged by reading, and not built.

**A wait.** A dated write that nobody has passed is right however long it has waited, but its lock has lost that much of its life. So it is run again for a fresh time: a quick one holding the turn, and a slow one once, without it.

**The cost.** While a write is over 25 ms old, reads of its database are answered on the loop, since other threads can't note what they read. The notes take up to 0.5 MB. Past 28,000 keys, or after any scan of the family, every such write counts as passed.

**Why the simulation missed it.** Work takes no time there, so only a directed test has a slow script.
