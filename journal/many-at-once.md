# What broke when there were many of something

Each feature was run at two sizes, and hosts were failed under load ([scaling](../docs/scaling.md)). The machine was shared,
with a load average of 40 to 300 on 32 vCPUs. Where two versions are compared, they ran side by side unless it says otherwise.

## Elections after a restart collapsed at 240,000 databases
24,000 came back in 24 s. With 240,000, each host has 60,000 replicas, and each polled its two peers at once, with a limit
of 500 ms. The polls queued behind each other, timed out and were sent again. Hosts fell silent, which evicted backups and
undid elections that had been won. Five minutes after the kill, 145,000 had a primary, after 237,000 elections, 115,000
evictions and 2,650 s of the hosts' CPU. The profile was all `Campaign`, `Canvass` and copies of records.

Now a host runs 512 elections at a time, which is what its etcd client has in flight. The permit covers the swap too, so the
queue is where nothing times out. Time in it does not count towards a better candidate's head start; otherwise all three
replicas would stand. On the same data, all 240,000 had a primary 40 s after the hosts started, with 275,000 elections (35,000
of them handovers), no eviction and 360 s of CPU. The load average was about 50 for this run and 80 to 300 for the first,
so some of the gain is the machine's.

## A move paused every tenant for as long as a memtable took to copy
With 43 MB unflushed, the longest pause of five moves was 305, 280 and 432 ms. I guessed at the heir's replay, and flushed before a
handover: 172, 198 and 264 ms. Timing each move showed that the quiet tenants paused as long as the one that moved, and only
when it gained a replica, which was sent the whole log. Flushing before that too gave 62, 83 and 91 ms, beside 72, 168 and
178 ms. The cost is one more flush for a move. It waits for at most 1 s, and not at all while the database is down.

## A handover waited behind changes that nobody was waiting for
A host that stops leaves thousands of in-sync sets, and joins them again when it returns. Those swaps all went to etcd at once,
and a handover holds writes back while its own swap waits. With 3,000 replicas a rolling restart paused writes for 301 ms
(251 to 367). With those changes in the handovers' queue of 32, run just afterwards, it was 225 ms (207 to 255), and in three
later runs 273 ms (218 to 297). The aim was 200.

The first figure for this case was 10 s, and wrong. A pause ended with the tenant's next request, and a quiet tenant's was
seconds away. The load generator now tries again after a failure.

## Each drop checkpointed every busy database
Erasing a database freed the whole shared log. Ten drops in a row beside 5,000 busy tenants took 54 s on the disk. But after the
first, the other nine have nothing in the log, and only their checkpoints need removing. On tmpfs, ten drops went from 5.2 to
1.1 s beside 500 tenants and from 10.9 to 1.7 s beside 5,000. A database that has written since the last round still needs a round.
Overwriting its records in place would avoid that; it needs a change of format, and was not tried.

## A frozen host with 3,000 replicas: not solved
Its databases are back in 2.5 s (2.1 to 3.3), against 1.9 s when it is killed. A killed host's elections are over before its evictions begin. A
frozen host's start together, and the evictions get to etcd first, since they need no poll. Those tenants then fill the loop again
while the elections need several more round trips. etcd spent 1.3 s of CPU on the 3,000 swaps.

- Up to 16 transactions in flight to etcd, in place of 4, together with the next change: 3.5 and 2.5 s beside 3.0 and 2.7 s. No gain
  that the noise would let me see, and after a restart it would only lengthen etcd's queue. Dropped.
- Evicting 200 ms later, so that the elections go first: 2.5 s (1.9 to 3.1) beside 2.2 s (2.0 to 2.5), on tmpfs. Dropped.
- Requests that wait no longer read their record from etcd, if the host watches it. Kept, as it is plainly less work.
- `GOGC=300` for etcd. Its binary has no symbols, but about a quarter of its samples fell in a few addresses at the start of the
  Go runtime, which I took for the collector. Kept; its effect was not measured alone.

What would help most is one change in etcd for a host, in place of one for each database.

## Clones only seemed to grow faster than their data
Ten times the data cost 40 to 55 times the CPU. A clone by itself did not. The benchmark had asked for a purge two steps earlier and
not waited for it, so the rewrite was counted. Once it waited, the factor was 9.
