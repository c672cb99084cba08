# Checks of clocks and confirmed reads

A second reader, who wrote none of it, aimed at [one clock](one-clock.md) and [confirmed reads](confirmed-reads.md). The real processes had their clocks shifted or stopped by a preloaded library.

## What did not hold

| bug | where two features met |
| --- | --- |
| [12.60](bugs/12.60-the-logs-time-taken-for-the-keys.md) | the offset, and the question before a backup destroys the last |
| 12.61, on that page | a step back, and a blocked client's claim to a push that expires |
| [12.62](bugs/12.62-a-gap-that-the-listener-did-not-count.md) | a standstill or a leap, and subscribers |
| 12.63, on the page of 12.60 | the offset, and two failovers |
| [12.64](bugs/12.64-a-fast-clock-that-stood-still.md), which is a limit | a fast only clock, and a standstill |

After a step back, `purged_through` may read as unknown, where the manual says that it counts for less. That happens while the log has entries from the fast stretch.

## What held on real processes

- After steps of ten minutes with three replicas, and of three years with one: times to live, family TTLs, `DBSIZE`, a clone, `db create --from`, a backup and its restore, a move, and a restart of everything.
  Deleted and expired values left every disk, by `db purge` and by the interval, and no claim passed a delete.
- Three steps back and one forward during one hold, with the workers frozen, and then a clone, a restore and a move, with one replica and with three. No expired key came back, and each copy ended its hold once the workers woke.
- A step back under version 0.3, and then a rolling upgrade. Short lives were refused until it was finished, and were exact afterwards. An ordinary restart kept the claim.
- A primary that was deposed while its clocks stood still, with requests waiting in its sockets: `GET`, `EXISTS`, a script, `SCAN`, `DBSIZE`, `BLPOP`, `SET NX GET`, and `EXEC` after `WATCH`. Also `GET`s on 64 connections of a host whose desks were open.

Logins, a lone replica's confirmation and the fence on forwarded writes were only read, beside their own tests and 200 fresh seeds.

## The tests that those changes altered

| test or checker | verdict |
| --- | --- |
| `RestoresNoClaimAfterAReboot` | Justified. It was an expected failure that asked for a claim which the disk can't support |
| `SeesAStepWhileItIsIdle` | It had become weaker: with a kill in place of the loss of power, the next primary could measure the step. It now checks that the idle one logged it |
| `ClaimsNothingUntilTheClocksCatchUp` | As strict, at format 3, where the time still waits. Format 4 has a test of its own |
| the three planted bugs of clocks | Each was planted again, and caught |
| the simulation's check of leases | Justified. It spares only a host whose clock has just stood still, and no clock does so where reads go by lease |
| its check of `WATCH` | Justified. It still fails every `EXEC` that commits after a write. It excuses a needless abort only if a stopped clock hid the change of primary |
| `Lease.ALateAnswerLengthensNone` | It did not catch its planted bug, since its reads renewed no lease. It now reads by lease, and does |
| the planted bug `log-an-abandoned-forward` | Its test passed, since calling back covers that case. It now names one that needs the window, and calling back has a planted bug of its own |
| `TwinLease` and `test_twins.py` | Justified. They allow a refusal where a lone replica now needs etcd, and a stale answer nowhere |
