# The pool's load, and jobs that take too long

**The problem.** The load that commands reported was each database's bytes over its interval. That leaves out merges, splits, dead space, work thrown away,
and the growth of a slice before its rewrite. `make bench BENCH=metrics-fleet-small` sets the stated load beside what the workers count.

| where to count | why not |
| --- | --- |
| on the workers | one that is scaled in takes its history along, so the load would fall and an autoscaler would remove more |
| in each engine | a handover loses it, and with it the very work that was thrown away |
| **on each host** | chosen. A restart still loses that host's share for up to an interval |

What was done is not what is needed while the pool is paused or too small. So periodic rewrites count for at least bytes over interval, less what other jobs spared them.

One large tenant and 30 small ones, an interval of 40 s, 64 MiB slices, and two workers capped at twice the stated load, with a kill and a move. One run each, on different machines:

| retention, in intervals | error of the stated load as released: median, worst | now | the large tenant's lateness as released | now |
| --- | --- | --- | --- | --- |
| 4 | 13%, 18% | 0.7%, 15% | 16.7 s | 8.5 s |
| 1 | 16%, 50% | 8%, 54% | 51 s | 22 s |
| 0.15 | 49%, 81% | 3%, 302% | 27 s | 15 s |

The worst errors were not traced. The kill takes a host's books in each run, and a tenant of one or two slices is lumpy. The bound on lateness is 7 s, and none of these keeps it: one job takes 0.15
to 0.33 of the interval. The small tenants are never over 0.6 s late.

At half of the full size (3.2 GB, 512 MiB slices, an interval of four minutes), one run each on like machines, of five intervals as released and four now:

| | as released | now |
| --- | --- | --- |
| how full the pool is: stated, measured | 50%, 64% | 51%, 52% |
| error of the stated load: median, worst | 20%, 33% | 0.4%, 12% |
| lateness against a bound of 17 s: the large tenant, the small ones | 76 s, 9.5 s | 43 s, 0.8 s |
| the longest that a small job took | 27 s | 1.0 s |
| `doctor`, of the pool | nothing | names the large tenant's 26 s jobs, and a slice size |

## A head start for long jobs: not kept

The commit "Give a long job a head start, and ship a Grafana dashboard" (a35180f) asks early by 1.75 times a job's expected time, less the lateness that is allowed. In a simulated cluster with no faults it kept the bound.
On the benchmark the worst lateness was 11.6 and 13.9 s against 8.5 with a retention of 4, and 18 s against 22 with 1. The load rose by 4 to 7%, and by 35%. A likely cause is that a host
that has just restarted knows no worker's speed. It paid for certain and gained nothing that could be shown, so `doctor` names such a database instead, with a slice size that fits.
