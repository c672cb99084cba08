# Forwarding

This rested on [rounds](rounds.md), which [were left out](merging-the-growth-work.md#what-was-dropped). Each connection's batch is again a call of its own.

**The problem.** Through a host that is not the primary, 0.3 answered a seventh of the `GET`s. Each was a call of its own, with a timer, a checksum and a task
on both hosts, and then a transaction.

**The roofline.** The client's host must do the same work for TCP as a primary does, 14 us with its wake-ups. If the rest is shared, the primary adds only the
lookup, 1 us, and each request one round trip.

| option | verdict |
| --- | --- |
| keep a call for each batch, and join them on the primary | It saves the transaction, but not the calls |
| one message for each peer, with the batches of all databases | Its reply would wait for the slowest database. Calls that are made in one turn share a `send` already |
| desks forward reads on links of their own | It takes the forwarder's loop out of the way, but each desk needs the routes and the retries |
| **forward a [round](rounds.md) as one batch** | Chosen. It needs no new message, and a write's fence and call back serve all its members |

A member that the primary leaves out is sent again alone, once the round has been answered. The router's `Way` holds a database's route and its rounds, so a
database with partitions needs one for each.

## What it gains

The method is that of [rounds](rounds.md#what-each-change-gains), on a machine whose host was busy.

| forwarded | thousands a second, without rounds | with | CPU of all nodes, us, without | with |
| --- | --- | --- | --- | --- |
| `GET` | 80 (65-113) | 83 (82-142) | 56 | 53 |
| `GET`, pipeline 16 | 543 (505-771) | 634 (583-1,089) | 7.8 | 7.0 |
| `SET` | 36 (35-48) | 43 (35-78) | 102 | 84 |
| `GET`, over a direct one in the same run | 0.57 (0.39-0.74) | 0.63 (0.48-0.65) | | |

So the aim of half a direct `GET` is met, but mostly because [confirming](confirmed-reads.md) has slowed the direct one. With 256 connections for 12 tenants on three hosts, few batches
of one database meet in a turn. The limit is now the forwarder's loop, which spends about 10 us on each request's session. Rounds that are made on desks would lift that.
