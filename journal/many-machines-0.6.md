# Version 0.6 on many machines

## The questions

These were written before any machine was started.

| | the question | why one machine leaves it open | the fewest machines that answer it |
| --- | --- | --- | --- |
| a | Do the five promises hold for this version at an interval of 20 minutes, through a power loss and a lost zone? | Killing a process drops no unsynced write. The log, the folders and the scheduler have all changed since [the last such run](many-machines.md#c-the-promises), which also had too few slices to judge the peaks | 24,000 databases took 50 cores then. So 12 of four cores in four zones, three for etcd, and one for clients |
| b | What does `harbor` give when each host has its own disk and cores? | Three hosts on one machine share a disk, and each sync waits for the others' | three for hosts, and one each for clients and for the workers and etcd |

The first whole run of b seemed to have each host's loop at 100%, beside idle cores. That left open where the loop's time goes, and whether shards help, so the same machines repeated it with a profile, and with four shards.

## The setting

Everything ran bba654b7's ordinary build, with TLS on every link. That version has no encryption of stored data, and shards are off unless a line says otherwise.
The machines were virtual. Their network was tunnels that used their own cores, their processors can differ twofold, and up to a third of their time was stolen. So times say as much about them as about Neap.

## a: the promises

**Four held: no write was lost, no answer was wrong, no rewrite passed its bound, and no phase changed. The fourth promise, on peaks and waste, is not shown.** It allows six intervals to converge, and the run had two.

| | |
| --- | --- |
| fleet | 24 hosts and 12 workers, with no archive. Each etcd member was in a zone |
| data | 24,000 tenants of three families, with 5 GiB of values in 108,620 slices. The largest had 1.7% of it |
| pool | twice the average load |
| load | 4,500 checked requests a second on 2,000 tenants, 1,500 of the mix on six, and 1,500 on a partitioned one. 40 more had their histories recorded |

It ran once. The steps were those of `tools.drill.fleet`, taken one at a time:

1. Under that load, and 14 s after a marked value had been deleted from each family, every server lost its power and its unsynced writes.
2. They returned 24 minutes later, at random within two minutes. That was meant to be 20: a mistake in a script started nothing the first time.
3. 500 more marked values were deleted.
4. 3.6 minutes after the last return, with the pool full and the partitioned tenant splitting from 8 to 16, a zone went silent and lost its power for 90 s.
5. Four tenants were cloned, and four moved.
6. Two intervals after the first return, another zone was destroyed under load, with its disks. Everything was then read from the other three.

| promise | result |
| --- | --- |
| 1. writes are saved | Every key read back right, with a zone destroyed |
| 2. reads are the latest | None of 18.6 million answers was wrong. The history is linearizable: 779,678 operations, and 3 refused and 57 unknown |
| 3. rewrites are on time | The last overdue slice was rewritten 718 s after the last machine's return, where 725 are allowed. The first marked values were on the disks 215,839 times before, and 0 times 12 to 13 minutes after the silent zone's return. The second 500 were there 2,428 times, and 0 times 21 minutes after the last was deleted |
| 4. a flat load, and little waste | **Not shown:** see below |
| 5. phases survive | None of 72,150 changed, in clones and moved tenants either |

Cells are measured, then simulated with no lost zone and no writes. Intervals count from the first machine's return.

| interval | peak | waste | lateness, in intervals |
| --- | --- | --- | --- |
| first | 2.07; 1.87 | 16.1%; 17.3% | 0.570; 0.570 |
| second | 1.33; 1.05 | 5.8%; 0.4% | 0.003; 0.000 |

The catch-up's peak passes 2, and is within the 2.1 that is promised for one that outages interrupt.
In the second interval 98 of the 100 bins were within 1.13. The other two came one interval after the databases began to serve.
Much of its waste goes with new slices: their number grew to 135,000, and the families that had gained one wasted 9.4%. The others wasted 2.4%, which is still six times the simulator's figure, and is not explained.

What else it showed:

- **The restart missed its 20 s (17.61).** Live traffic last failed 20 to 25 s after the last machine's return. The last member of etcd returned 3 s before that machine, and none may start without it. The three then opened their data one after another, 6.4 s each, and the first rewrite was asked for at 14 s.
- **A lost zone paused writes for 5.2 s,** for clients of another zone. The promise of about 2.5 s leaves out hosts that are short of CPU, or have 3,000 replicas as these did. Clients of the lost zone waited for their own 30 s timeout. The split took 12 s.
- **Hosts stepped aside 52 times** in the first 50 minutes (27.31). Each time, about 3,000 databases were a copy short. Searching the disks set some of that off.
- **The pool refused 106,507 requests in the first interval,** where the simulator expected 779. All 24 slots were busy, while `status` called the pool 52 to 62% full. The guess is that a job of 27 KB holds its slot for longer than its bytes account for. That is bug 29.80, which has no test.
- Write p99 in the median window was 36 ms before the power loss, 240 ms in the catch-up, 170 ms just after it, and 100 ms at the end. After the catch-up the servers were about half idle. That rise was not traced. The mix got `TRYAGAIN overloaded` about 1,200 times in the catch-up, and 2,100 times later.

## b: `harbor`

[The benchmark](../tools/bench/harbor.py) was written for this. Three hosts had 8 cores each, and were limited to 1 GiB with their page cache. In the two whole runs each held 13.7 GiB of files, of which 17 to 18 MB were rewritten each second.
60 skewed tenants sent a quarter writes, with hashes and sorted sets among them, on 240 connections. Each rate lasted 30 s.

**The target of 42,000 requests a second for each host, with a p99 of 2 ms to read and 6 to write, is missed at every rate.** A host serves 7,000 to 10,000 with no failure, and shards did not clearly raise that.
These machines could not have met the latency. An idle round trip took 1.2 to 2.2 ms, with a p99 of 3.5 to 5.6, and a request takes two. Their disks were quick: 0.06 ms to read, and 0.13 to write and sync.

Cells are p50; p99 of reads, in ms. Writes had nearly the same.

| a second, for each host | second run: defaults | fourth: four shards, half the cache | fifth: half the cache, one host profiled |
| --- | --- | --- | --- |
| 1,000 | 8.8; 41 | 18; 109 | 31; 116 |
| 2,000 | 7.9; 402 | 10; 44 | 24; 237 |
| 4,000 | 9.7; 39 | 14; 50 | 44; 184 |
| 7,000 | 15; 63 | 17; 168 | 88; 549 |
| 10,000 | gave up: 26; 3,670, and 2% refused | 19; 230 | 57; 475 |
| 14,000 | | 37; 710, and 6% refused | gave up: 225; 2,110, and 2% refused |
| 20,000 | | gave up: 51; 1,250, and 11% refused | |

No answer was wrong. The second and fourth runs read every key back, and had no late rewrite while they were timed. The fifth was stopped before either check. Why its latencies were three times the second's is not known.

**The roofline.** At 10,000 a second a host used 1.5 to 1.8 cores, and its loop 0.75 to 0.9 of one, polling included. So one loop allows 11,000 to 13,000, and 42,000 would take about seven such cores, evenly spread.
The loop's profile is flat: 45% in Neap's code, where no function has 2%, 36% in the kernel, and 5% in TLS. With four shards, the busiest was at 93% in one look at 10,000 a second while another was at 14%, since a tenant stays on one.

### What failed

- **The first run stopped in filling.** Its sorted sets had members of 500 bytes, added 200 at a time, and 49 requests got `TRYAGAIN it took too long to run`. Members now have 32 bytes, and a sweep's failures are counted without ending the run. The second and fourth runs had 15 and 4, as writes were held back.
- **The third lost a host to its limit of 1 GiB,** at default settings, as 240 connections sent `MSET`s of 16 KB values. In the second and third runs the hosts' heaps were seen at 940 to 989 MiB. [The manual's allowances](../docs/deploying.md#memory) come to 1.3 GiB for such a host, and fit only from 3 GiB. With `cache` halved, the peaks were 770 to 877 MiB, so the benchmark now sets that.
- **A wrong reading.** `top -H` showed each loop at 100%, but that line has the whole process's time. The figures above are from each thread's own count.
