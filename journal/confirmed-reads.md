# Confirming reads

**The problem** was bug 12.1. A primary answered reads while it held a lease from each backup, by its own time since boot. A virtual machine's may stand
still while it is paused. Such a primary woke, believed in its lease, and served a value that had been overwritten 2 s before. The promises excluded that fault,
and the simulation's clocks always ran on, so no seed could find it.

**The decision.** Every reply waits until the in-sync backups have answered a heartbeat that was sent after its request came. [Replication](../docs/replication.md#one-read) has the rules.
It uses the `Ping` and `Pong` of format 3, so it works beside backups of 0.3.

## Options

| for | option | verdict |
| --- | --- | --- |
| reads | notice the pause by a gap in the host's ticks, or by its wall clock | No clock of the machine shows it. |
| | commit an empty entry | It costs a sync on three disks. |
| | ask one backup of two | Either may take over alone, with a new member for its second copy. |
| | a round for each database | A host with a thousand busy tenants would send a thousand. |
| | **number the host's heartbeats in one series** | A request notes the next number. One heartbeat on a link serves all databases, and the test is a comparison. |
| | leases alone | It stays, as `reads_by_lease`. Backups must grant leases anyway while a primary may be of 0.3. |
| pacing | one heartbeat under way on each link | A read then waits up to two round trips. |
| | one in each turn of the loop | An idle loop turns for every note from a desk, and desks can't visit during a turn. |
| | **0.1 ms after the last, for each that is under way** | A near peer has one at a time, and one that is 1 ms away about three. A frozen one is sent 140 in its second of silence. |
| desks | wait for the round, and then look | It takes two visits, or else lookups wait for nothing. |
| | **look, hold the answer, and have the loop confirm it** | One note for each database and visit. The input stays until the verdict, so a refusal or a recall just hands it to the loop. |

Those were weighed by reasoning, and only the chosen ones and leases were measured.

## What else rested on the clock

**Times to live.** A primary that is paused for less than a second is not deposed. It knows its peers' clocks as of their last answer, plus its own count since. So on waking all three
seem to agree on the old time: it served a key that had expired, and granted a lock that was over. Each answer has the peer's time since boot, and the gap between two shows the standstill.
So writes ask for a heartbeat too, beside their commit. A read of that moment is run again. A write is in the log by then, and gets `outcome unknown`.
Waiting for the heartbeat first would spare it that, but cost every write a round trip.

Seed 3100255 then cut a life short by 0.86 s: with one replica away, the primary's reckoning from its time since boot decided between two clocks, and was a second behind.
It was made to forget that reckoning's upper bound. [A rule that needs no detection](bugs/20.15-clocks-that-stood-still.md) has since replaced both.

**Forwarded writes.** After `outcome unknown` a write must not be logged. The primary checked a window by its own clock, so one that stood still logged the write after the tenant's next.

| option | verdict |
| --- | --- |
| the forwarder says nothing until it has proof, or hangs up | With etcd down there is none, and clients resend after a hang-up. |
| check the window by the backups' clocks | They may have been paused too, and an only replica has none. |
| call the forwarder back before logging | Not enough. Its answer may wait out the pause, and the next write be taken up first. |
| **call back, and have the database's other requests wait for a call too while the write is unlogged** | It needs no clock (`host/routing/call_backs.h`). A forwarder of 0.3 answers such calls. |

Desks leave a database's reads to the loop while it has such a write. The window stays for peers of 0.3.

**An only replica** asks etcd: see [bug 1.15](bugs/1.15-two-starts.md#giving-up-service-without-etcd).

**Nothing else did.** A blocked client's null, a subscription and the check of a connection's password are batches like any other. A copy's snapshot and a scour commit an entry first.
A purge claim is each holder's own, and a clock that lost time makes it smaller.

## What it costs

`make bench BENCH='confirm-near confirm-far confirm-alone'`, on a quiet virtual machine with 32 AMD EPYC cores. One host leads 64 databases on 8 cores, and each backup has 3.
Values have 200 bytes and fit in memory, every answer is checked, and there is no TLS. "1 ms" is a relay that adds that much to each round trip between hosts, and about 0.2 ms of its own.
CPU is that of all three hosts and etcd. Each cell goes from 0.3 to this change, as medians of three alternating runs. Rates have their ranges.

| | loopback | 1 ms | one replica, etcd on loopback |
| --- | --- | --- | --- |
| a lone `GET`, ms | 0.11 to 0.23 | 0.11 to 1.49 | 0.11 to 0.95 |
| its CPU, us | 62 to 200 | 59 to 321 | 56 to 1,350 |
| `GET`s on 256 connections, thousands a second | 502 (439-570) to **162** (157-169) | 514 (448-594) to **106** (104-106) | 536 (488-572) to **122** (107-130) |
| their p50 and p99, ms | 0.45, 1.4 to 1.6, 2.5 | 0.44, 1.4 to 2.4, 3.3 | 0.40, 1.3 to 2.0, 3.7 |
| CPU for each, us | 15 to 29 | 15 to 32 | 14 to 33 |
| with a pipeline of 16, millions a second | 4.4 (3.8-4.8) to **1.85** (1.71-1.85) | 5.0 (3.8-5.0) to **1.23** (1.22-1.29) | 4.7 (4.1-5.0) to **1.34** (1.14-1.39) |
| their p50 and p99, ms | 0.80, 4.7 to 2.2, 3.5 | 0.73, 3.8 to 3.3, 4.5 | 0.75, 4.2 to 3.0, 4.9 |
| CPU for each, us | 1.7 to 2.7 | 1.5 to 3.7 | 1.5 to 3.7 |
| a lone `SET`, ms | 0.61 to 0.61 | 1.77 to 1.90 | 0.35 to 0.91 |
| the same, forwarded | 0.66 to 0.86 | 3.2 to 4.6 | |
| `SET`s on 256 connections, thousands a second | 53 (51-58) to 70 (60-72) | 42 (40-46) to 48 (46-49) | 66 (54-66) to 64 (45-70) |

With `reads_by_lease`, in a later series on loopback, `GET`s ran at 504,000 a second beside 0.3's 478,000, and pipelined at 4.0 million beside 3.9. Why `SET`s gained was not traced.

**On loopback this is a miss.** 256 connections that each wait one more round trip of 0.11 ms should lose a fifth, and they lose two thirds. With 1 ms, the limit is about 150,000.
The hosts use under 5 cores, so the time goes in waiting.

**A wrong guess** was that too few desks open, since they idle while their answers are held. A crowded machine did show 3 of 8. Counting such work twice gained nothing on the quiet one,
which had all 8 open and did 154,000, so that was taken out.

## Where the time went

**In waking threads.** On these virtual machines that costs the waker 10 to 25 us, and it was 60% of the loop's profile. For each round the loop woke two followers and up to eight desks,
one after another, with its doors shut (`os/door.h`). Desks then fell asleep at the doors, and had to be woken too. The loop also shared its 8 cores with 8 desks, and might displace one during a visit.

Each row adds one change to the row named. The setting is that of `confirm-near`, with runs of 1 s. Rates are thousands a second, from every run.

| | change | `GET`s | pipeline 16 | a tenth are `SET`s | kept |
| --- | --- | --- | --- | --- | --- |
| | reads by lease | 423, 469, 443 | 3,352, 3,892, 3,149 | 194, 243, 205 | |
| A | confirmed | 128, 164 | 1,455, 1,723 | 110, 117 | |
| B | A, and desks and peers are woken once the doors are open | 193, 202 | 1,642, 1,727 | 135, 125 | yes |
| C | B, with one desk fewer | 229, 251 | 2,064, 2,236 | 148, 159 | yes |
| D | C, and a visit gives way after 5 us, not 50 | 244, 262 | 2,128, 2,253 | 150, 158 | yes |
| | C, spinning at a door for 100 us, not 20 | 254, 263 | 2,386, 2,486 | 167, 152 | no |
| E | D, and the loop polls for 50 us before it sleeps | 297, 283, 274 | 1,933, 1,848, 2,188 | 154, 149, 160 | no |
| | D, and desks poll for 100 us | 253 | 2,213 | 153 | no |
| | D, and a desk writes 8 answers between looks at its sockets | 287 | 2,048 | 146 | no |
| | C, and every thread polls, the followers' too | 339 | 2,027 | 162 | no |

With three leaders on 8 shared cores, A did 174, D 234, and leases 412, in one run each. There polling gained nothing, and writing a few answers at a time lost 15%.
That had been a wrong guess: it was to keep a desk busy during a round, but smaller batches wake the clients more often. Nor are the notes for each database
the cause, since 4 tenants did only 8% better than 64.

**It is still a miss,** at 0.57 of the rate by lease. A read passes five sleeping threads more than it did: the loop, the two followers, the loop and its desk.

The cure that is left takes the loop out of the way. Each desk has a connection to each follower, and asks there whether the databases of its visit are still in their epochs.
That needs no order with a `Detach`. It adds one round trip of 0.11 ms to a cycle of 0.55, for about 0.8. It needs a new message, and a read that used the time needs
the check for clocks that stood still, which only the links now make.
