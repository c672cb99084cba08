# Rounds

**Rounds are not in the product.** [The merge](merging-the-growth-work.md#what-was-dropped) left them out, and [rounds.patch](rounds.patch) has their code. Short blocks, which this page also describes, stayed.

**The problem.** A transaction cost the primary's loop 13 us, and the `SET` in it 2. The rest went in some 25 coroutine frames, 36 looks at the clock, and an entry of
its own in three logs. A `MULTI` block, an `XREADGROUP` or a `SCAN` in a pipeline also waited for its own commit or confirmation.

**The roofline.** The kernel's TCP takes about 7 us for a request, on a desk. A minimal replicated server with one thread for each host did 246,000 `SET`s a second on
256 connections, where 0.3 did 92,000. Its lone write took 134 us, and that of 0.3 took 346.

**The decision.** The client's host joins the small batches that a database gets in one turn into one batch, the *round* (`host/routing/rounds.h`, `redis/round.h`).
That takes the path of any batch, so the deadline, the fence, the confirmation and the rules for unknown outcomes needed no second version.

## Options

| for | option | verdict |
| --- | --- | --- |
| sharing | a transaction for each batch, appended to one open entry | The engine tells what a reader has missed by log indexes, which would no longer differ. It also saves nothing in forwarding |
| | **one transaction, with a mark to go back to** | `Attempt::TryPart` has 15 lines |
| a member that must wait or fails | the round waits | One read from the device would hold up 47 others, and could outdate them |
| | **cancel it, undo it, and run it alone** | Its work is done twice. So a connection whose batches are often left tries only one in eight |
| a refusal of the whole, as at a quota | find the culprit | |
| | **run each member alone** | Nothing was logged. After a long wait for a primary they share the error instead |
| when | hold a round until the last has committed | Rounds would be larger, but a write would wait for up to two commits |
| | **at the end of the turn, unless the database has nothing else under way** | A quiet tenant's path is as it was |
| `MULTI` | several batches in flight on a connection | Each failure would have to stop those behind it |
| | **a block of up to 4 KiB is one step of its pipeline** | If it has watches or a script, or its `EXEC` has not arrived, it is run as before |

Those that lost were weighed by reasoning. A round has up to 48 commands, about one slice of a tenant that has neighbours, and ends sooner once that slice is used up.
There are no rounds before format 4, nor under `--max-ops`, where a member that is left would count twice.

## What each change gains

With 4 tenants on 256 connections, in the setting of `confirm-near`, rounds took `SET`s from 68,000 to 101,000 a second, in one run each.
With 64 tenants they gained nothing clear.

The table has the setting of `wide`: three leaders on 8 shared cores, 12 tenants, 100-byte values in memory, no TLS, and every answer checked. One program had rounds and the
changes to pipelines, and the other had them turned off. These are medians and ranges of three alternating runs of 0.7 s. **The machine's host was busy, so only the last two rows' gains are clear.**

| | thousands a second, off | on | CPU of all nodes, us, off | on |
| --- | --- | --- | --- | --- |
| `SET` | 53 (40-58) | 52 (44-76) | 58 | 59 |
| `SET`, pipeline 16 | 575 (375-583) | 532 (496-594) | 7.5 | 8.4 |
| `SET`, 2,000 connections | 89 (77-94) | 101 (97-179) | 62 | 51 |
| `ZADD` | 37 (33-56) | 52 (43-59) | 101 | 79 |
| `EVAL` | 34 (29-61) | 38 (29-69) | 112 | 105 |
| `SCAN`, pipeline 16 | 126 (94-163) | 199 (199-299) | 24 | 19 |
| `MULTI` of 2, pipeline 16 | 54 (50-92) | 247 (219-405) | 59 | 17 |
| `XADD` and `XREADGROUP`, pipeline 16 | 37 (36-55) | 108 (92-153) | 92 | 36 |

**A quiet neighbour** of a flood of single `SET`s had a p99 for its writes of 6.3 ms (4.3 to 6.7) without rounds, and 8.3 (5.0 to 11.6) with them. The flood got twice as many
batches into a slice, and their connections' work was charged to nobody. So a round now has at most 24 members, and pays 3 us for each. All of the figures above are from before that.

## What is left

**The loop is still the limit for writes,** at about 10 us for an unpipelined `SET`. Its profile is flat: no function has 4%. About half is the session's own
path, from `Lendable::OnInput` to `Connection::Flush`, where five frames for each connection still live across the commit and have left the CPU's cache by then.
With 64 tenants, most rounds have one member.

A wrong guess was that joining transactions would take the loop down to the 4.5 us of an earlier trial, which had skipped that path too.
The retry loops were not merged either. A round is only a first try, ahead of them.

| next | estimate |
| --- | --- |
| A desk parses plain writes, and hands the loop a finished round for each database, as it now keeps a read's input until its verdict. The loop answers with one note. | 4 to 5 us, by the profile |
| Shards: each loop owns some databases whole, and all share one log. | Nine hosts of one thread did twice what three did |
| Desks send replies of over 32 KiB, on memory that is claimed for them. A `GET` of 100 KB takes the loop 40 to 50 us, most of it in the kernel, and an eighth in its own copy. | Up to the number of cores for each host |
| A lone write wakes seven threads in a row, and the kernel has four fifths of the loop's time. Commit on the loop through io_uring, to spare two on each host. | Not measured |

The experiments with polling that lost are in [rounds-polling.patch](rounds-polling.patch), which applies to `b9d9699`.
