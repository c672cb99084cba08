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

The first seconds are no better, and include the handovers. Slow disks and networks were tried only in the simulation. A drag of under
40 ms is left alone, since a busy machine does that much by itself.

**A flood looked like a limp.** In the tenants' flood test a host stepped aside, its database took the flood to the next host, and that one
stepped aside too. The simulation could not show this, since work takes no time there. A host whose loop has run for a third of a recent second
now does not judge itself, and its peers don't time their networks by it. Excusing only the processor and the network was tried first, and
failed the same test: commits are timed on the loop too. The price is that a host which is both busy and faulty stays. With a primary
at half load stopped for 150 ms in every 450, write p99 stayed at 183 ms, where stepping aside had brought it to 44 (one run each).
Discounting only the lateness that the loop's own work explains would be better, and has not been tried.

## Why the simulation missed these

Its read errors struck one host, at a rate of 30% at most, so twenty tries always got through. No rename failed, and a disk was emptied only while its
host was stopped. With those faults added it found that the record of rewrites went on in a removed file, that a missing folder could go
unnoticed for good, and that the new scrub of the log held a freed segment open past a purge.
