# 20.5 to 20.7: blocked clients were not served as in Redis

**Found by** tests of clients' replies beside Redis, by a model that had not written the code.

| bug | how it showed | the cause |
| --- | --- | --- |
| 20.5 | A flush took what `BLMOVE` had pushed, before the client that waited there got it | The flush went through the woken keys once |
| 20.6 | Two `ZADD`s of one member woke one of two workers. After two `LPUSH`es, `BLPOP` got the second | Pushes were on a list of commands that take nothing away, and so never waited |
| 20.7 | A client that waited on two lists was served from the one that was pushed to second | Its try went by the order of its arguments |

[9.951](9.951-readers-of-two-streams.md), [11.100](11.100-pushes-that-were-still-missed.md) and [12.22](12.22-a-push-over-an-expired-one.md) had each added a case to the question of which commands can harm a waiter.

## The fix

`engine/lines.h` has Redis's own rule. A write makes a key ready until each client in its line has looked. Ready keys are served in order, and one that a mover fills joins the end of the queue.
Any command, a read too, waits while a key that it names is ready, or may be fed by one that is. A blocked client's try waits for earlier turns that could change what it gets.

That retired the lists of harmless and erasing commands, the count of entries that a trim spares, the case of a push over an expired one, and the consumers' separate standby.

## The tests

`BlockedModel` plays 2,000 random rounds of blocked clients, pipelines and blocks against a model. It found two mistakes in the first version of the rule:
a client that had found nothing at one key waited for itself at the next, and a key lost its turn if one block emptied it and filled it again.

Random rounds beside a real Redis 7.0.15 found three more. `ZUNIONSTORE` gave way only at its destination, a consumer whose group had gone got the wrong text,
and a client that waited for its turn at one key slept on when an earlier one was put again.
One difference was left. Redis wakes nobody when a command such as `SORT ... STORE` overwrites a key of another type, and Neap serves the new type's waiter.

`Precedence` has a story for each bug. The simulation and the audit missed them because every one of these replies is linearizable.

## The cost

Loopback hid most of it: see [25.30](../busy-queues.md), which has since removed it from busy queues.

While a client is blocked at a key, pushes to it take turns, with a round trip to that client's host each. A pipeline is cut after each push that serves a client, which costs a commit.
A block, a script or one push of many elements is not cut. If a waiter's host freezes, commands on its keys wait for up to half a second, and so does the next taker.

These are pushes a second from `redis-benchmark`, with workers that take no time. Each is one run, on a machine with three times as much work as cores, so they are rough.

| producers | blocked clients | before | after |
| --- | --- | --- | --- |
| 1 `LPUSH` | 16 `BRPOP` | 274 | 247 |
| 16 | 16 | 2,668 | 1,828 |
| 200 | 200 | 9,029 | 9,208 |
| 1, in pipelines of 100 | 16 | 18,868 | 10,676 |
| 16 `XADD` | 16 `XREADGROUP` | 2,160 | 1,401 |
| 16 `XADD` | 16 `XREAD` | 2,446 | 1,889 |

At first pipelines managed 261. Each was cut to its end, since each worker had blocked again by the time of the next push. Now a client that is about to block waits for a push that is known to be coming.
And 200 producers managed 3,019, with a p99 of half a second. That was put down to newcomers passing those that had waited, but a queue for each key, which rules that out, did not help.
A new vigil read its keys, and so had to wait for the push to commit. It now reads nothing, and sleeps until its turn.
`XACK` and a consumer's own read no longer wake a stream's other readers, or each would have cost such a round trip too.

| option that lost | why |
| --- | --- |
| The pusher's transaction pops for the waiter | An element would be lost whenever the waiter or its host had just gone |
| Let a push to the far end go ahead | The waiters would get the same, but the push would give a length that Redis never does. Subtracting what they are owed is wrong if one hangs up |
| Every command waits until no key is ready | One busy queue would hold up all of its database |
