# Choosing a worker

**The problem.** A host offered a job to two workers at random, and the second queued it. On a metrics fleet, jobs queued at one worker while the
other idled. With 28 of 30 workers stopped, 18 rewrites took 88 failed asks. A job on a worker that barely ran had no deadline, and a 4 MB job
waited 88 s behind large ones.

## What was tried

All ran on the shipped client and workers in `tests/pool/placement_test.cc`: ten hosts, and jobs of 5 s that come at random. One seed each.

| way | over a second late, with half of 30 workers idle | the longest job, with 6 of 60 crawling, frozen or gone | offers for each ask, in a pool with 1.2 times its work |
| --- | --- | --- | --- |
| two, and the second queues (as released) | 15% | 2,944 s | 2.0 |
| two, then back to the less occupied | 13% | 635 s | 3.0 |
| two, and keep looking while queued or crawling | 2.4% | 13 s | 2.3 |
| up to eight, always | none | 97 s | 9.0 |
| up to eight, from a budget that success refunds | none | 88 s | 3.0 |
| **that, and keep looking** | none | 13 s | 2.6 |

With half of the workers full, two tries fail one time in four however the answers are used. So it takes more tries, and those are a herd when the pool is
full. The budget tells the two cases apart with no message of its own. Work done twice was 0.05% in the middle column.

A dispatcher, or workers that gossip their load, were not built: the first would be on the path of every rewrite, and the second costs messages when nothing is wrong.

## Wrong guesses about slow workers

- Progress counted whole reads, so under a low cap every job looked stuck and moved again and again. It now counts what the cap has paid for.
- Judging by a job's average speed missed a worker that slowed near the end. It goes by the last few seconds.
- Each long job asked others whether they were faster, and healthy jobs used up the budget: a stuck one waited 25 s for a turn. Workers now give
  their speed in every reply, so a host knows when not to ask.
- A worker that crawls keeps losing its jobs, so it looks idle and draws more. It now declines those that it would be slow at.
- A rescue that needs an idle worker waits too long in a pool that is over half full. After three tries it will share one.

## On separate machines

Three hosts and 36 workers, one virtual machine each, over TLS. 60 tenants had 800 MiB in 2 MiB slices, with an interval of a minute, and sent 2,000 requests a second. Workers were capped at
1 MiB/s. "Extra" is the time from ask to finish, less the job's own at that cap. One run; no request failed, and every answer was right.

| minute | the pool | rewrites | extra: p99, most | most late | refusals |
| --- | --- | --- | --- | --- | --- |
| 1 | 20 workers, and 16 named that had not started | 243 | 1.8 s, 2.2 s | 1.6 s | 0 |
| 2 | 16 added | 258 | 0.11 s, 0.13 s | 2.0 s | 0 |
| 3 | two frozen and two killed | 258 | 0.25 s, 0.27 s | 2.2 s | 0 |
| 4 | twelve more stopped | 257 | 0.26 s, 0.45 s | 2.3 s | 0 |

In the first minute, just after the bulk load, 2.9% of jobs took over a second extra. That fits jobs that shared a worker, but was not traced.
