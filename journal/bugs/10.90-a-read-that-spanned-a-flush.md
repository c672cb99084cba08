# 10.90: writes waited for seconds after a handover, behind a read that spanned a flush

**Found by** the audit: seed 10600 of 851836b, on a busy machine.

**How it showed.** Two things happened during a move and a drain. Every write to the database `sliced` waited for 2.7 s, while most reads went on. And a script that wrote 3.6 MB to another database had no reply within its client's 2 s, which the audit counts against promise S5.

**Cause of the wait.** `sliced` had just changed its primary, which had yet to open the files of its hundreds of slices. So an `MGET` of 150 scattered keys took seconds, and a flush ended meanwhile.
A transaction finds out from the memtables whether what it read has changed. With one of them gone it could not tell, so it was run again while writers waited, though nobody had touched those keys.

The record shows that nothing else held the writes up: new files kept reaching all three replicas, and the only read that waited was of a key that expired during the wait, as such a read must.
Timing those second runs in the same drills showed four of 0.4 to 0.8 s in 100 s. Each was of a read that had spanned a flush.

**Fix.** Before a flushed memtable is forgotten, each transaction under way checks its reads so far against it. One that only reports the values of keys then need not be run again.
One that writes, scans or uses the time still is, since it may have read a write that is later than its own time.

The same drills then still showed five waits of 0.3 to 0.5 s. A transaction remembered only the hashes of its keys, so any `DELRANGE` in their family outdated it too, and the audit had sent one during that `MGET`.
It now keeps the keys themselves, up to 16 KiB of those under 256 bytes, and only a range that holds one counts.

**Tests.** `ReadAcrossFlushes.*` and `EngineTest.ASlowReadIsRunAgainOnlyForARangeThatHadOneOfItsKeys`. The simulation missed it because its reads are of few keys.

**Cost.** Each read on the loop copies its key, and each flush looks over the reads of the transactions under way. Writers still wait for the second run of a slow transaction whose keys really did change.

**The script** was late, and not for the move. That database has a memtable of 1 MiB in the audit, and took writes of 1.4, 4.1 and 3.6 MB within two seconds. The second was answered 1.6 s after the script was sent, and
a writer waits while [three memtables' worth is unflushed](../../docs/engine.md#slowing-writers). Later reads show that the script took effect. Three seconds earlier, with no move under way, another large write there had taken 2.0 s.
A request may take 4 s, and a third of the audit's connections wait for 2. The audit is unchanged, so on a busy machine it can report this again.
`AStarvedMachine.ShouldAnswerAScriptOfMegabytesWithinTwoSeconds` shows it with slow disks, and is expected to fail.

**Wrong guesses.** That the handover had paused the database, or that commits were waiting for the drained host. There was no handover in that time, and edits kept committing.
