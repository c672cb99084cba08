# Hosts that fail without dying

Only a silent host was evicted. One whose disk gave errors, whose folder had been emptied, or that ran a tenth of the time went on
leading, and said that all was well. Worse, two seconds of read errors at start counted as damage, and three hosts could erase a database together.

## An error at start

A longer wait would only have moved the line, so a host now waits for as long as its reads fail. The price is that one bad sector in the
log keeps a host down until an operator empties its folder. Its copies are replaced meanwhile, as for any host that is away.

## An emptied folder

Restarting the host would have needed no new code. But it throws away the one good copy of the log, which is in memory, and if every
host's log were removed together that would be the last. So the log is written anew from memory, as after any damage that the scrub finds.

The files are marked damaged, not absent. A replica that stayed up takes an absent file as proof that it never acknowledged the edit
that added it, and would drop committed entries.

## Who judges

| option | why, or why not |
| --- | --- |
| Each primary times its backups | It is exact for backups, but can't tell a slow primary from two slow backups. What it learns is lost at each handover, which is why a host that kept dying led every time. |
| The controller collects timings | It is too far away to act within 5 s, and puts something central near the path of a write. |
| **Each host judges itself, and checks with its peers** | Chosen. One verdict serves all of its databases, and it acts by telling its peers that it is leaving, which they already understand. |

Only the last was built. A host that is stopped for 90 ms in every 100 may see nothing wrong with its round trips, since it sends and
is answered while it runs. So it also times its own timers, at random intervals.

`limping-host`, three runs each, alternately. The machine was overloaded by other work, hence the high p99 before.

| write p99 (ms) | before | in the first 5 s | in the next 10 s |
| --- | --- | --- | --- |
| 27fa33d | 48; 56; 46 | 217; 239; 290 | 233; 210; 312 |
| stepping aside | 49; 48; 48 | **298; 371; 280** | 43; 36; 52 |

The first seconds are no better, and include the handovers. A drag of under 40 ms is left alone, since a busy machine does that much by itself.

**A flood looked like a limp.** In the tenants' flood test a host stepped aside, its database took the flood to the next host, and that one
stepped aside too. The simulation could not show this, since work takes no time there.

| cure | outcome |
| --- | --- |
| Excuse the processor and the network while the loop is a third busy | It failed the same test: commits are timed on the loop too. |
| Excuse everything then | A host that was both busy and faulty stayed. Stopped for 150 ms in every 450, it kept write p99 at 183 ms, where stepping aside gave 44. |
| Subtract the loop's processor time from its lateness | Not built. On a loaded machine a long turn takes several times its processor time, so a flood would still look like a limp. |
| **Time the processor on a thread with no other work** | Chosen. That host now steps aside: 44, 40 and 38 ms before the fault, and 48, 51 and 46 after. |

A thread that only sleeps is let in at once on a crowded core. So while a loop is late, its host and the peers that it asks each compute for 10 ms in every lap,
and compare. The simulation can now give a loop long turns, and tests both a host that is only busy and one that is faulty too.

**Lost packets** were first judged link by link, like delay. With a fifth of them lost, p99 was still 1,039 ms after 5 s, and with one in twenty nothing was noticed.
Each link stalls only now and then, so stalls are now pooled over a host's links. A fifth is then handled in time in two runs of three. One in twenty was not:
the host stayed in one run, and in two it stepped aside late, came back and left again. The kernel's count of retransmissions [settled that](bugs/7.13-light-loss.md).

The directed test of loss passed for its own seed and failed for 6% of others, which showed when unrelated changes shifted the draws. It has since failed for none of 1,600.

**The cap** is a list in etcd with places for a tenth of the hosts. Asking peers alone would let nearly half of a fleet step aside. It adds no new need, since leaving an in-sync set takes etcd anyway. [Uneven machines](uneven-machines.md) needed more.

The aim of twice the usual p99 within 5 s is met for a slow disk, delay and a host that is stopped most of the time. It is missed in two runs of three on a crowded core.
[Scaling](../docs/scaling.md#slow-hosts) has the figures. They are from one machine, and none was taken on separate ones.

## Why the simulation missed these

Its read errors struck one host, at a rate of 30% at most, so twenty tries always got through. No rename failed, and a disk was emptied only while its
host was stopped. With those faults added it found that the record of rewrites went on in a removed file, that a missing folder could go
unnoticed for good, and that the new scrub of the log held a freed segment open past a purge.
