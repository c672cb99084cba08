# Faults at the peak

Failovers had been measured with little unflushed data, and one host at a time. Five bugs showed once that changed.

Unless it says otherwise, each figure is from processes on one machine of 32 cores, which was busy with other work: its load was 50 to over 100. The data fitted in memory, and tenants' links had no TLS.
Old and new ran alternately. Each change acts in a different fault, except that the figure for SIGTERM includes the new replay.

## 13.2: a failover waited for replays

A host leads 100 databases, each with 180,000 unflushed keys, under `memory = "4GiB"`. Each of two heirs must index 9 million keys.
The pause comes to about 0.4 µs for each. All replays took turns on one loop, so every database waited for the sum.

Now the loop only lists the entries, and another thread builds each memtable. Up to 16 run at once. Only two of those are for databases that no request waits for.
The roofline is 9 million × 0.4 µs / 16 = 0.23 s for the last database, on top of the 0.2 s that a failover takes anyway.

| median pause after a kill | runs |
| --- | --- |
| on the loop | 3.9, 2.7 and 3.4 s |
| **off the loop** | 0.6, 1.0 and 1.2 s |

The target is 0.5 s, and it is missed here. A host with few cores gains less.

| other option | why not |
| --- | --- |
| bound a host's unflushed keys, beside its bytes | Not built. It is the only cure for a host with few cores, but costs flushes and merges all the time. That cost has not been measured. A lower `memory` does the same today |
| followers keep memtables | Each write would be indexed three times |

## 13.3: a SIGTERM did too

A handover waited 1 s for its flush. With 100 flushes at once none had ended by then, so the heirs replayed everything.
Now each database goes once its own flush has ended, and a second one if much was written meanwhile. The limit is 10 s, and the stopping host counts that wait as progress.
A host that is slow or failing still waits only 1 s, since each write suffers while it leads.

| median pause | runs |
| --- | --- |
| give up after 1 s | 1.5, 1.5 and 2.5 s |
| **wait for the flush** | 0.5, 0.6 and 0.7 s |

The target of 0.2 s is missed. With nothing unflushed the pause is 0.05 s. The rest has not been traced. A guess is that 100 hurried flushes hold up commits, so that they should go a few at a time.

## 13.4: a slow zone

Only a tenth of the hosts could step aside. But a zone has one copy of each database at most, so it costs no database more than one host does.
The hosts of one zone now share a place, if they are under half of all. Zones come from the directory, so nothing new is stored.
A limit of a third of the hosts was passed over: it would let hosts in every zone go at once.

With up to ten hosts there is one place. A slow host elsewhere that has it keeps the zone waiting.

Who may lead, follow or take replicas in a folder is now one pure rule, `replication/fitness.h`. Handovers, admissions and the choice of a folder use it. Elections and the controller's placement still read the flags themselves.

## 13.5: a frozen zone with etcd's leader

Reading the client showed three ways to wait. They were mended together, so their shares are not known.

- A member passes a write to its leader once. If that leader is frozen, the call waited out its 4 s. It now ends, as unknown, once any reply shows a later term.
- A call to a frozen member ends when the next member answers a check. That check fails during an election, and was never repeated. Now it is.
- Each caller waited a second for a member whose dial had long been silent.

| longest pause, `make bench BENCH=peak-frozen-zone` | runs |
| --- | --- |
| before | 2.7, 6.1 and 2.3 s |
| **now** | 2.4, 2.1 and 2.2 s |

The floor is etcd's election, of 1 to 2 s. A shorter limit on calls was passed over, since a busy etcd would then never finish one. The simulation has no etcd members, so it could not show this.

## 13.6: one tenant fills the disks

A database that holds under half of its folder's average may now grow on a full disk, by half of the allowance that draining a queue has. It stops when the disk is "spent", so the reserve is as safe as before.

That was not enough. On disks of 384 MiB, all of 20 small neighbours were refused in 6 runs of 7, 25 s after the large tenant first was. A log of every measurement showed two ways to a spent disk.

- Jobs took the free space down to the log's margin, while the large tenant wrote on into what they had reserved. It is now stopped by what will be free, once reserved and unflushed bytes have been written.
- Its last writes enlarged its slice, and so the reserve, by up to 44 MiB more than there was. No level can tell who caused that. So a folder now counts what its small databases have added since it became low, and allows them 1/128 of the disk.
  Followers say so in their heartbeats, from format 4.

With both, none was refused at that moment in 8 runs of 8. Their gains were not measured apart, but each has a test that fails without it:
`ErrandTest.TenantsAreStoppedBeforeJobsHaveWrittenWhatTheyReserved` and `FilledByOneTenant.ASmallNeighbourHasRoomOfItsOwnOnADiskThatIsSpent`.

| other option | why not |
| --- | --- |
| Small writes may use the log's margin | It risks every tenant's log |
| Jobs never use 1/64 of the disk | It halves the room that ballast gives them |
| A job that is not due waits, rather than take the room of writes on their way | Built, and taken out. In 4 simulated runs of 60 it kept a rewrite from ever fitting, and the tenant was stopped at two thirds of its usual size |

Comparing that last option found an older stall. A job that is given up after its output has been sent leaves that on the followers, for as long as the job had left: most of an hour, at a week's interval.
On a full disk the next rewrite did not fit beside it, and `db purge` took over 10 minutes in 2 runs of 60. A follower that lacks room now drops such files once they are 30 s old. With all three changes the slowest of the 60 took 5 s.

**Still open.** A neighbour with over half of the average is refused with the large tenant. And on real processes a `db purge` of the large tenant took 1 to 10 s in seven runs, but over 90 s in the eighth; before, it took 27 and 53 s.
Small neighbours were refused just after it in two of the eight. The likely cause is that each host grants its last room by itself, so that two followers give it to different jobs.

## 13.9: unknown outcomes on a starved machine

The run that showed it was not kept, so the simulation was given each way to starve (`AStarvedMachine.*`).

| who waits for the processor | outcome |
| --- | --- |
| all hosts together, for 2 s at a time | No failover and no error, since silence is counted in the listener's own ticks |
| two of three in turn, for 0.3 s | No failover. Forwarded writes get `TRYAGAIN` |
| the primary alone, for 3 s | It is deposed, and the write that it had gets `ERR outcome unknown` |

The last can't be told from a freeze, which must end within 1.5 s. To answer that write, the next primary would have to know which request each entry came from. That is not built.

## The benchmark

`make bench BENCH=peak-faults` has a case for each target, over TLS, and checks every answer. None was wrong. Faults strike nine hosts with 900 databases and 1 GiB of values, at 70% of what they had just served to clients that wait.
That was 18,000 to 61,000 requests a second. The crowd, the floods and the full disk use three hosts.

These are single runs of ba0bca76's change, or two or three where as many figures are given. Builds ran beside them, at a load of up to 53 on 32 cores. So write p99 was 55 to 117 ms with no fault, and "back", which is within twice that, is a weak test.

| case | target | measured | met |
| --- | --- | --- | --- |
| `peak-kill` | a pause of 0.5 s; p99 back in 3 s | 0.36 s; at once | yes |
| `peak-sigterm` | 0.2 s, and no failed request | 0.18 s; none | yes |
| `peak-killed-zone` | 2.5 s | 1.6 s | yes |
| `peak-frozen-zone` | 2.5 s | 2.9 s | no |
| `peak-slow-zone` | p99 back in 10 s | 5 s. Meanwhile 6,715 requests failed | yes |
| `peak-crowd` | all in, twice as fast as Valkey; neighbours' p99 within 2 times | all in 11.7 s, and Valkey in 7.5 s; 14 ms became 663 in the worst second | only the first |
| `peak-overload` | 0.9 of capacity in time | 0.03, 0.14 and 0.02 | no |
| `peak-jump` | twice Kvrocks's rate; neighbours' p99 within 2 times | 6 and 7 times, for clients that wait. Offered 500,000 a second, it answered under 4,000 in time, and neighbours' p99 rose 8.6 and 3.1 times | no |
| `peak-full-disk` | only the large tenant is refused | 2,651 and 1,483 of the neighbours' requests failed, at 1,000 a second for over 25 s. Before the fix, 3,503 | no |
| `peak-starved` | no failover | none, with eight other programs on each core. But writes paused for 17 s, and 30,626 requests failed | yes |
| `peak-large-zone` | 24,000 busy databases of 300,000, in 5 s | 1,920 of 24,000, in 1.9 s | not measured at that size |

Why each was missed:

- **The kill and the SIGTERM** have fewer unflushed keys than 13.2 and 13.3. With 180,000 in each database, one run on a quieter machine took 0.55 and 0.26 s. The first is near its roofline of 0.43 s.
- **The frozen zone** waits for etcd's election, of 1 to 2 s, and then for a change to each of 900 records. With 300 it took 2.1 to 2.4 s.
- **The crowd.** Sessions are [not resumed](bugs/13.1-a-crowd-over-tls.md#not-built), so each client costs a whole handshake, as it does in Valkey. The clients are in Python and share the host's cores. The neighbours' wait was not traced.
- **The overload and the jump** are bug 16.76: [refusing is done on the loop](overload.md). TLS makes it far worse. Two runs in a row answered 0.29 in time without it, and 0.02 with it, at 1.8 million requests a second.
  The likely cause is that the loop must also decrypt all that it refuses. It was not profiled, and six threads of `neap-load` may themselves fall behind at that rate.
- **The full disk.** Each small database has only its own allowance, which overwrites use up too, and which is small at this case's `memory` of 32 MiB. That is the likely cause, beside those [above](#136-one-tenant-fills-the-disks).
- **The large zone.** At etcd's 2,500 changes a second, 24,000 busy databases need 10 s. Larger transactions were not tried.

The starved run also shows that requests fail with no failover at all, once they have waited for 4 s. So 13.9 may have been that. The benchmark does not count which errors they got.
