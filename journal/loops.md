# Several loops on one disk

## The problem
One loop did all of a host's writes. [Shards](../docs/cores.md#shards) divide the databases among further loops, but they still share each disk:
its log, its free space, and the pace of its background work. That must need no lock in the logic, and the simulation must see every ordering.

## Between loops
Each pair of loops has an ordered queue, and what a loop posts in one turn leaves as one bundle, for one lock and at most one wake-up.
A call is a post each way, and cancelling it is a third. A call and its answer, on 32 busy cores
(`build/os_test --gtest_also_run_disabled_tests --gtest_filter='*Hop/0'`, one run):

| calls at once | both ends on one thread | two threads |
| --- | --- | --- |
| 1 | 1.2 µs | 8.7 µs |
| 100 | 0.34 µs each | 0.40 µs each |

So each record can be a post of its own, and the log needs no batches beside the queue's.

**The tasks that one post wakes run before the next post does.** So an answer is seen in its exact place among the other loop's posts, and the log's protocol rests on that.

A task remembers its loop. Waking, joining or cancelling it from another fails a check in every build, as does setting another loop's timer. That costs a comparison with a thread-local.

| option | why not |
| --- | --- |
| A `Disk` for each loop | The threads, the lock on the folder and the ages of calls are one disk's. It was enough to have a pool answer on the caller's loop |
| Growing `Annex` into a loop | An annex shuts the main loop's door to read its state, which a shard must never do. It stays for desks alone, and a shard can open its own |

## The log
One log for each disk stays on the main loop. A shard's port compresses a record, posts it, and numbers it by itself. The main loop answers once for each commit and shard.

| what could go wrong | what prevents it | test, in `ShardPort` |
| --- | --- | --- |
| A checkpoint claims records that came after its summary | The summary comes back in its place among the records. The hub checks that both ends count the same | `CheckpointsThatAreTakenAmidRecords…` |
| A replica that lost records is stored as fit to vote | Word of the loss goes down the same queue, ahead of the request for a summary | `EveryShardHearsOfALoss…` |
| A purge is claimed while its data is in a queue | The port keeps each database's oldest data. It lowers that by itself, and raises it only on the log's word, which says how many records it covers | `TheOldestDataIsNever…` |
| An erasure passes a record, or revives its replica | It goes down the same queue, and the port then answers for that database | `AnErasureGoesBehind…`, `AShardIsNotAsked…` |
| A later release's record is met after something was changed | The opening waits for every shard after each segment, and before its first change | `ARecordThatAShardRefuses…` |

A shard that is stuck holds up no other's commits, but it does hold up the log's rounds. That is one reason why its host exits. A thread can't be made to stop, so that process aborts 20 s later, which shows where it stuck.

## Room and pace
| option | outcome |
| --- | --- |
| Each shard has an equal part of the room and the pace | Not built. A lone large tenant would get one part, and the margins for flushing could not be divided |
| All of `Errands` on the main loop | Not built. Each request tells the pace of itself, and engines ask about it without waiting |
| **Each loop has `Errands`, and the main loop's decide** | Chosen. Turns and reservations are calls. Activity is reported every 5 ms, and the rest is copied back every 25 ms |

A reservation counts on the main loop from its grant, until the shard's report shows that it has heard of it. So a caller that is cancelled leaks nothing, and no room is given twice.

While tenants are active, a shard's writes and changes of names are made by the main loop, in its line. A permit that a shard held would have kept the line waiting for that shard's turns.
The shredder and the folder's files stay with the shard, which still knows by itself whether a file is in use.

The main loop lists `files/` once, since listing removes half-written files, and deals the entries out. A store that touches another shard's file, or is asked for its floor, fails a check.

## What it costs
`python3 -m tools.bench log-port-1 log-port-6` times a lone `SET`, and how busy the main loop is beside six shards.

**The log is not the limit.** In one profile of the writing mix with six shards, the main loop had 7% of a host's processor time, and half of that was copying bytes. The threads that commit had 7%, and the shards 81%.
With one shard, waking and resuming tasks took 1.3%, which is the most that the checks of their loops can cost.

**A lone write is likely to be slower with shards, and has not been timed on a quiet machine.** Its commit wakes two more threads, and no thread polls. The aim is to stay within a tenth.
One run, with twice as many busy threads as cores, so that each wake-up queued:

| | 1 shard | 6 shards |
| --- | --- | --- |
| a lone `SET`, one after another: p50 (ms) | 1.4 | 3.1 |
| the same, 200 a second | 3.0 | 5.3 |
| `SET`s a second, pipeline 1 | 17,800 | 21,700 |
| the main loop is then busy | 44% | 10% |

If a quiet machine misses the aim too, first let the loops poll, as they will if the main one may. Then have the thread that commits tell the shards by itself, which saves one wake-up.
