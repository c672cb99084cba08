# The pool's load, and jobs that take too long

**The problem.** The load that commands reported was each database's bytes over its interval. That leaves out merges, splits, dead space, work thrown away,
and the growth of a slice before its rewrite. `make bench BENCH=metrics-fleet-small` sets the stated load beside what the workers count.

| where to count | why not |
| --- | --- |
| on the workers | one that is scaled in takes its history along, so the load would fall and an autoscaler would remove more |
| in each engine | a handover loses it, and with it the very work that was thrown away |
| on each host | the first choice. A restart loses that host's share for up to an interval |
| on each host, and on its disk | not built. The share is still missing while the host is down |
| **on each host and on each worker** | chosen. Both sums can only be too low, so the greater counts |

What was done is not what is needed while the pool is paused or too small. So periodic rewrites count for at least bytes over interval, less what other jobs spared them.

## With only the hosts' books

One large tenant and 30 small ones, an interval of 40 s, 64 MiB slices, and two workers capped at twice the stated load, with a kill and a move. One run each, on different machines:

| retention, in intervals | error of the stated load as released: median, worst | then | the large tenant's lateness as released | then |
| --- | --- | --- | --- | --- |
| 4 | 13%, 18% | 0.7%, 15% | 16.7 s | 8.5 s |
| 1 | 16%, 50% | 8%, 54% | 51 s | 22 s |
| 0.15 | 49%, 81% | 3%, 302% | 27 s | 15 s |

The bound on lateness is 7 s, and none of these keeps it: one job takes 0.15
to 0.33 of the interval. The small tenants are never over 0.6 s late.

At half of the full size (3.2 GB, 512 MiB slices, an interval of four minutes), one run each on like machines, of five intervals as released and four then:

| | as released | then |
| --- | --- | --- |
| how full the pool is: stated, measured | 50%, 64% | 51%, 52% |
| error of the stated load: median, worst | 20%, 33% | 0.4%, 12% |
| lateness against a bound of 17 s: the large tenant, the small ones | 76 s, 9.5 s | 43 s, 0.8 s |
| the longest that a small job took | 27 s | 1.0 s |
| `doctor`, of the pool | nothing | names the large tenant's 26 s jobs, and a slice size |

The errors had two causes. The kill took a host's books, which the workers' now cover. And the floor under periodic rewrites followed the files' size from moment to moment, which with a
short retention swings threefold. Leaving expiring files out of it altogether had a new fleet state a load of nothing, so they count for half. [The manual](left-the-manual.md#a-measured-fleet) has today's figures.

The sixteenth-size fleet with a retention of 0.15 is still out by up to 84%, and 19 s late against 7. All of its data fits one memtable, so its files come and go whole, and a first job on it takes longer than the interval. The
benchmark's cases for short retentions are now at full size, where none of that happens.

## Long jobs: a head start alone

The commit "Give a long job a head start, and ship a Grafana dashboard" (a35180f) asks early by 1.75 times a job's expected time, less the lateness that is allowed. In a simulated cluster with no faults it kept the bound.
On the benchmark the worst lateness was 11.6 and 13.9 s against 8.5 with a retention of 4, and 18 s against 22 with 1. The load rose by 4 to 7%, and by 35%. A likely cause is that a host
that has just restarted knows no worker's speed. It paid for certain and gained nothing that could be shown.

## Long jobs: cutting slices

The share of an interval that a job takes is a slice over the fleet's bytes, whatever the interval, so no longer interval cures it on a pool in proportion. In 86f5ebc a rewrite cuts its output to suit
the workers. It goes by `--worker-rate`, which every host knows from its start, and not by measured speeds: those are unknown after a restart, and tiny jobs make a fast worker look slow. The head start is back, but only for a slice
that has yet to be cut, so it is paid once. Splitting everything as soon as the cap falls was rejected, since that is a herd of the whole fleet.

| the large tenant's lateness at full size, allowed 23 s | while warming up | afterwards |
| --- | --- | --- |
| cutting, and a head start for twice the job's time | 58 s | 29 s in five intervals |
| **three times; slices that grow are split; a move first waits for a gap between jobs** | 12 s | 19 s in three |

The 29 s came when the role went back to the killed host: the handover held new rewrites back for 15 s, and the next primary seems to have taken that for an outage. The 20-minute run is of the first row's build, and the runs with retentions of 1 and 0.15
lack the last change. A lower cap has slices cut anew, which costs about half a rewrite of them, once.

## The size for a catch-up

At 1.8 times the periodic rewrites, a fleet that wrote through a pause of one interval was 90 s late against 77. Its slices had gone on growing: 588 MB were overdue, where an interval usually has 520. The advice now adds
that growth, as measured by how far periodic rewrites exceed the files' size. Files that expire within an interval don't grow, and there 0.8 of the advice also keeps the bound.
