# Busy queues: workers wait at the primary

## The problem

Since [20.6](bugs/20.5-blocked-clients-by-one-rule.md), a push waits until the one before it has been taken, as in Redis. A worker waits at its own host, so that took three round trips: its wake-up, its try and the call back.
With hosts 3 ms apart, a queue with 50 blocked workers did 110 jobs a second, where 0.4 did 1,270 (25.30). The cost had been measured on loopback only.

## The choice

Keep the order, and move the round trips out of the line (`engine/demand.h`). At a busy key the next workers are summoned ahead of their turns. A try that finds nothing stays at the primary for up to 0.1 s, and is run again when its turn comes.
As many are wanted as there were writes in about 50 ms, and one for each transaction that waits. A key counts as busy only once something has had to wait there, so a quiet queue works as before.

A stream had a second cost: every consumer had to look at every entry. Now one that finds nothing has looked for its whole group, and if the first in line is at the primary, the others are not woken.

| option that lost, none of them built | why |
| --- | --- |
| Let a push to the far end go ahead, as 0.4 did | It tells a length that Redis never would. It also does nothing for `ZADD`, scripts or blocks, which BullMQ and RQ use |
| Summon one worker for each push that waits, and let no try stay | By counting round trips, a push takes five in place of three |
| Every blocked client waits at the primary | Each is an unlogged write, so all of the database's requests would always wait for a call back |

## Figures

Jobs a second on real processes. Hosts were 3 ms apart, all clients were forwarded, and there were 50 workers that take no time. Each producer waits for its reply.
The versions ran in turn, twice, on a machine with three times as much work as cores, so compare only within a row. Version 0.4 was built with `-O1`.

| producers | 0.4 | 0.5 | now |
| --- | --- | --- | --- |
| 16 `LPUSH` | 489, 676 | 108, 93 | 646, 609 |
| 50 `LPUSH` | 1,227, 1,213 | 531, 185 | 1,750, 1,645 |
| 16 `XADD` | 480, 520 | 32, 32 | 518, 511 |

On a less busy machine the first row was 919, 123 and 1,373, in one run.

The roofline is the producers' own three round trips. In the simulation, 16 of them push 1,131 jobs a second to a list where nobody waits. `BusyQueue` requires nine tenths of such a figure with workers blocked, and that every push is told a length of 1.
Version 0.5 does 167 there. So does [the rule for late writes](late-writes.md) by itself. With that alone, 2,000 producers at one push a second each lose no job,
but pushes wait out their 0.5 s, and in some runs only about 1,500 a second are done.

## What failed

- **Consumers all stayed, and all looked at each entry.** Any whose stay ran out held up the stream for its trip home and back. That gave 168 jobs a second in the simulation, of 836.
- **A group's look did not help at first,** because a consumer's own read woke all of the others.
- **The count of writes did not decay while the key was ready.** Far too many were summoned, their stays ran out, and they were on their way home when their turns came.
- **After both fixes the figure was still 260.** That was the test: its hosts had too little memory to hold the stream. With 64 MiB they passed. So it is not known what each of the two fixes gains by itself.
- **A try that stayed could lose its place** (26.10). Its fence closes 0.2 s after the last heartbeat that its host has echoed, which an idle link only just keeps open. It was then sent again as a first try.
  `BlockedModel` showed that in one of its 40 tests, in a build that took every key for busy. Such a try's fence now stays open 0.1 s longer, which a failover adds to a pop that is under way.
  The test is `BusyQueue.AWorkerOfAnIdleHostIsServedFirstAllThroughItsStay`. It needed a link with jitter: over a steady one the heartbeat is always just in time.

The simulation's queues are never busy. In that build 60 seeds passed, with 6,402 stays.

## What it costs

- A try that stays could take a job for a client that has just closed. So its host tells the primary of the close at once, before it answers the call back that any later push waits for. That message needs format 6, so until then no try stays.
- If a worker's host loses power, its tries can take what is pushed in the next 0.1 s. It used to be about a round trip. `BLMOVE` and `XREADGROUP` lose nothing by that.
- A worker's time can run out 0.1 s late. Redis checks timeouts ten times a second too.
- A first try that stays is not told to the backups, or a new primary would keep a turn for a client that comes back as a new one. So a change of primary can reorder workers that began to wait in its last 0.1 s. So can a job that needs more room than the try had set aside for its reply.
- The histogram of write times leaves out commands that may block.
