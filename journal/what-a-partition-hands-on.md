# What a partition hands on: its messages, and its lines of blocked clients

Two things that an ordinary database keeps with its writes were left behind once it had partitions. A block's messages went to the first partition [by a second write](bugs/30.126-a-blocks-messages-were-a-second-write.md), and a split's child [did not know who was waiting](bugs/30.32-a-split-forgot-who-was-waiting.md).

## Messages

**The rule.** A block's messages commit with it, and its partition's primary passes them on in that order. One that has committed reaches an open subscriber, or that subscriber is closed.

| option, by reasoning | why not |
| --- | --- |
| The client's host goes on relaying, with the entry's index, and the first partition sorts them | It can't tell a late message from one that never was, and the host may still die |
| A field in the log's entries | The log is freed by a flush, and a child gets none of it. Both would have to wait for the first partition, and a purge with them |
| Listeners fetch from every partition | A subscription is then a write to each, and one client's messages pass each other |
| **An outbox of ordinary values, in the hidden family** | Failovers, splits, quotas and purges need no new code for it |

What the outbox needed besides:

- **Each letter names the one before, and the first partition stores the last that it accepted.** So a primary may send one twice, and so may a parent and its child. A child has its parent's outbox in its files and empties that first, which keeps a key's order through a split.
- **A letter expires after a minute, and its number does not.** Otherwise a subscriber would get an hour-old message, or a quiet partition's last loss would never show. A gap closes all subscribers, since nobody knows any more whom it was for.
- **The engine wakes the courier as it logs a letter,** and as it starts. A wake from the request would be lost with a request that is cancelled, and polling would make idle partitions talk.
- **The client's host waits by a read at the first partition,** which also gives the counts for the reply. A wait at the block's own primary would be skipped whenever a kept result gives the reply.
- **After 3 s it answers anyway.** The block has committed, and an error would lose the job that it popped. Its connection's next `PUBLISH` could then overtake the letter, so that waits or gets `TRYAGAIN`. Another connection's can.

**The cost.** A message is logged in its own partition too, even if nobody listens, and so can be refused at a quota like one that has subscribers. The first partition writes for each parcel of up to 256. Each write to a partition is scanned once more for letters.

Scripts a second, each of which increments one key in the second partition and publishes to one subscriber. Three hosts on one machine that was busy with builds, by `redis-benchmark`, in three alternate runs:

| | before | after |
| --- | --- | --- |
| 1 client | 161, 268, 359 | 164, 210, 349 |
| 50 clients | 3,448, 4,809, 6,485 | 2,830, 3,826, 5,999 |
| 50 clients, in pipelines of 16 | 22,899, 33,636, 29,490 | 18,302, 23,946, 21,478 |
| seconds for one script that publishes 20,000 | 0.49, 0.25, 0.28 | 0.62, 0.39, 0.44 |

One parcel is in flight at a time, so a partition passes on at most 256 messages for each two commits.

## Lines

**The rule.** A primary that stops writing some keys tells the next who waits for them, and that those clients have missed nothing.

| option, by reasoning | why not |
| --- | --- |
| The child holds commands for 0.5 s, as a restarted heir does | It keeps no order, and slows every split. It remains for a child that is not told |
| The parent gives the lines as they are when it is asked | By then the clients have been sent away, and have given up their places |
| **It notes them as the cession commits** | Nothing can put those keys until the child serves, so the note stays true |

**A wrong guess** was that this would end the `TRYAGAIN` of 30.25. The splits then failed no client, but the case still counted 54 errors. They came from the moves by which the controller spreads new partitions, and a plain `db move` showed them too ([31.100](bugs/31.100-a-move-failed-blocked-clients.md)). So the proof that clients have missed nothing, a `Parting`, is now part of the lines that followers get, and a split is one use of it.
