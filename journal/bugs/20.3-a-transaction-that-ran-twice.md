# 20.3: redis-py applied a transaction twice, with the manual's settings

**Found by** a test of stock clients under kills, by a model that had not written the manual.

**How it showed.** `transaction()` applied 10 of 21,209 payments twice across failovers, and raised nothing.

**The cause.** When a connection breaks, redis-py's `Retry` calls a handler, even if it is to retry no more. While keys are watched that handler raises `WatchError`,
whether or not `EXEC` has been sent. `transaction()` takes that for an abort, and runs the function again. The server can't tell the second run from a new payment.

**The fix.** The manual's `NoResend` is a `Retry` that calls no handler, so the caller gets the `ConnectionError`. That also covers a hand-written loop on `WatchError`.
Version 4.3.4 ignores `retry` unless it has some error to retry on, hence `retry_on_timeout`. The recipe was run on 4.3.4 and 7.4.0.

| option that lost | why |
| --- | --- |
| A helper to use in place of `transaction()` | Libraries that call `transaction()` themselves would stay wrong |
| An id in each transaction, checked under the `WATCH` | It is right, but each program must find a place for the ids |

**The other clients.**

| client | result |
| --- | --- |
| ioredis | It repeated nothing, but it lost updates. It reconnects by itself between `WATCH` and `EXEC`, and the block then runs unguarded: one balance was 705 after 958 payments. The manual now adds `retryStrategy: null` |
| node-redis | `createClient` held |
| go-redis | Not run. In the source of version 8, `Watch` keeps to one connection and repeats nothing |
| Jedis, Lettuce | Not run |

**Why the simulation and the audit missed it.** They use clients of their own.

**The test** is `test_client_transactions.py`, which runs the manual's own Python. With the earlier settings it fails for redis-py and for ioredis.

**The cost.** None.
