# Failing over within a short lease

A killed host paused writes for over a second, though its peers saw its connections reset at once. Three waits added up: a primary gave
a backup 1 s of silence before evicting it, a new primary waited out a grant of 0.9 s, and a forwarder waited 0.9 s before it told a tenant
that an outcome was unknown. The aim was 300 ms.

## Options

| option | why, or why not |
| --- | --- |
| A reset ends the lease | Unsafe. A firewall that rejects a live host's traffic looks just the same, and that host goes on answering reads. It is now a planted bug. |
| Long leases on idle links, and short ones on busy links | The primary must give up a long lease before it asks for a short one, and the backup must then shorten a promise. An idle database would still take 0.9 s. |
| **Always short, and renewed only while requests ask** | Chosen. Both ends only ever take the greater of two times. The price is one round trip for the first read after 10 idle seconds, and that reads now feel a backup that stalls for 0.1 s. |

Only the last was built. A link with a long round trip asks for four of them, up to the old 0.8 s.

## Why it is safe

**Nothing that is safe rests on a reset.** A hang-up, followed by a refused call, only starts an election or an eviction sooner. Either was always
allowed at any moment, since each is one compare-and-swap on the database's record.

**A lease ends before its grant.** A heartbeat that is sent at s asks for a length L. If it is answered, the primary trusts it until s + L by its own clock.
The backup got it at some r after s, and lets nobody else serve until r + 9L/8 by its own. That is later, if neither clock runs a ninth slower than the other.
The primary remembers what each heartbeat asked for, and takes no length from an answer. Each end keeps the latest of its times, so lengths may change freely.
A backup that is not told L, as in format 1, or that has restarted, assumes the longest.

**Whoever serves next has granted that lease.** A read needs one from every in-sync backup, and only such a backup can win. A `Detach` goes ahead of the next
answer on the same connection, so no answer is trusted that its sender does not count.

**A read needs its lease to cover only the moment at which it ran.** If the answer comes later than that, it still shows that no other primary had served
by then. So reads succeed over a link whose round trip is longer than the lease.

**A forwarded write** carries its own window, which is the same argument in reverse. If the window lapses, nothing was logged, and it is sent again with the longest.

`bugs.toml` has eleven bugs in leases and windows, each with a directed test. The random simulation also has a live host that feigns death.

## What went wrong

Evicting a dead backup at once broke the test that two backups which die 50 ms apart both stay witnesses. The test was right. Now only a primary
that has requests waiting is in a hurry, which also spares etcd the idle databases.

## Figures

Three runs each, alternately, with two clusters side by side on 16 cores each and one disk. The longest write pause of any tenant, in ms:

| case | before | after | aim |
| --- | --- | --- | --- |
| `kill-300` | 1,162; 1,134; 1,160 | 447; 288; 467 | 300: met in one run of three |
| `kill-3000` | not retaken; 1,640 earlier | 1,746; 794; 1,459 | |
| `freeze-300` | not retaken; 1,370 earlier | 1,429; 1,357; 1,475 | 1,500: met |
| `freeze-3000` | 2,652; 2,246; 2,905 | 2,008; 1,777; 2,248 | 1,500: missed |

In the simulation, where work takes no time, a kill costs under 300 ms at every offset. Two things remain on real machines.

- **The reset is late.** Linux frees a killed process's memory before it closes its sockets. With 430 MB, on an overloaded machine, the reset came 228 ms
  after the signal. One survivor's hundred evictions were done 67 ms after that, the other's 160 ms, and the last tenant was served at 942 ms.
- **Each database needs its own change in etcd,** and a new primary replays its unflushed writes. That grows with the number of replicas. One record that fences a
  whole host would remove the first, but every election would then rest on two records. It has not been tried.

A shorter silence would shorten a freeze. It was left at 1 s, so that a loaded machine has no more needless failovers than before.
