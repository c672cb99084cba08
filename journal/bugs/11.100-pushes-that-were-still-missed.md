# 11.100 to 11.102: three more ways for a blocked client to miss a push

**Found by** a tester of clients. They are [bug 9.102](9.102-blocked-readers.md) by other ways in.

## 11.100: a write that waited for its turn

**How it showed.** A script that pushes was being run again, with writers held off, when a `FLUSHDB` came. The client in `BLPOP` got a null, 12 times of 12.

**The cause.** The `FLUSHDB` looked for woken clients, found none, waited for its turn, and was logged without looking again. It had read nothing, so nothing outdated it.
Its half second for giving way also ran during that wait, so behind a slower script even a `DEL` went first.

**The fix.** To give way at a key counts as reading it. A transaction that gave way everywhere looks again once it has its turn. A quick one that has not given way yet then has all of its half second.

That read was at first noted with its hash in the wrong field, so it outdated nothing, and could make the check read past the keys that were kept. The test passed only because every `SET` that had waited was run again.
It failed once [that had stopped](../one-moment.md).

**The test.** `Precedence.AWriteThatWaitsForItsTurnGivesWayForWhatIsPushedMeanwhile`.

**The cost.** A transaction that names an awaited key without reading it is run again if that key is written meanwhile. Not measured.

## 11.101: a place that lapsed

**How it showed.** The first two in line were at a host that froze. The third slept beside the job for 2 s, and a later `LPOP` took it.

**The cause and the fix.** A place that lapsed was dropped. It now passes on, like one that is given up.

**The test.** `Precedence.APlaceThatLapsesPassesOn`.

**The cost.** Each two frozen clients in a line hold a removal of that key up for half a second, until their vigils end after 2 s.

## 11.102: a list that expires at once

**How it shows.** `MULTI`, `RPUSH`, `PEXPIRE 1`, `EXEC` leaves the client in `BLPOP` with a null, 11 times of 12. Redis serves it before the next command.

**The cause.** The primary only wakes the client's host, which sends the pop again. By then the list has expired.

**What was tried.** A key with a put that a woken client had yet to see was kept alive. That served the waiter, and lost data: with the waiter's host frozen, `KEYS` showed the list gone,
an `RPUSH` then added to it, and that element expired with it. It was undone.

**The fix.** The key stays expired for everyone, and only a client that was waiting before the expiry is shown it. Its pop belongs just before the expiry, which no other client can contradict.
`Sleepers` keeps the put while a woken client has yet to see it, since a flush drops what has expired. Without that, as after a failover, the try looks for the expired entry itself.

What is left of the list is kept in `Sleepers` for the next waiter, and the log gets a delete. Logging it with its past expiry was simpler, but a purge that had passed that expiry would then have claimed too much.

`BLMOVE` gets `TRYAGAIN`, since it would bring back an element that others have seen expire. So does a pop from a large collection, whose members may have been removed already.

**What that left.** A null, if the primary changed or the waiter's place lapsed, and a flush also came before its next try.

Now a transaction that puts a collection with under a minute to live also logs a trace (`engine/traces.h`): 15 bytes in the hidden family, under 32 bits of the key's hash, for two minutes.
A try that finds nothing, has lost its place, and finds a trace from after its wait began gets `TRYAGAIN`. A longer life can be missed only by a host that was away for as long. That host knows it, and gives the error in place of the null.
It can't know if its clocks stood still for all of that time. But its last try then comes that much too late by the database's time, so the primary gives the error.

| option that lost | why |
| --- | --- |
| An error whenever a place is lost and a flush has come | Every hand-over flushes, so every idle worker would get one |
| The time of the last such put, in the manifest | It needs format 4, and one rate limiter would bring errors to every waiter of its database |
| A trace only at keys that are awaited | The primary doesn't know of a waiter whose place has lapsed, or that has yet to come back after a failover |
| 16 bits of hash, so that there are few traces | A rate limiter with many keys would leave all of them, and every waiter of its database would get an error at each failover |

**Why the simulation missed it.** Such a null passes a check of linearizability.

**The cost.** A blocked client's try that finds nothing looks the key up once more. Each collection with a short life adds its trace to a log entry. Neither was measured.

**The tests** are `ExpiredPush`, and `Precedence.AListThatExpiresAtOnceStillServesItsWaiter`.
