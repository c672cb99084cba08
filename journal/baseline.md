# The baseline

The main job first ran end to end, with its benchmark, at commit
`5e6c4b946d83b9524666c363629eff7a6193374b`. Later versions are measured against that commit, so this
command and its workload stay as they are:

    make bench BENCH=main-job

## The workload

Three hosts, two workers and etcd on one machine, with a 20 s interval, 4 MiB slices and LZ4. There are
200 tenants of three column families and 512 MiB of 200 B values that compress 2:1. The n-th tenant's
size and traffic go as 1/n, and so do its keys' chances. Half the requests are SET and half GET, over 700
connections to the primaries. Every answer is checked, and at the end every key is read back. A wrong
answer, or a failed request while measuring, fails the run.

- **Latency** is taken over one interval at 10,000 requests a second, from when each request was due.
  Quiet tenants are the smaller hundred.
- **Operations a second** is with one request at a time on each connection, for 8 s.
- Both are taken with rewrites running, and again after `neap pool pause`.
- **Per worker CPU-second** divides the input of one interval's rewrites by all of the workers' CPU time
  in it, merges included.

## The figures

A 32-vCPU AMD EPYC VM with ext4. Two sets of three runs; the median, then the range.

**The machine was overloaded by other work throughout, with a load average of 38 to 105.** So the
latencies and rates show its queue more than Neap's, and the effect of rewrites on p99 can't be read from
them. To claim a gain, run this commit and the new one alternately on an idle machine.

| | first set | second set |
| --- | --- | --- |
| operations a second, rewrites running | 39,477 (37,651 to 57,512) | 38,072 (32,562 to 42,246) |
| operations a second, paused | 69,371 (63,177 to 84,522) | 51,718 (38,181 to 56,784) |
| write p50, running (ms) | 7.1 (1.5 to 27) | 13.8 (9.2 to 19.7) |
| write p50, paused (ms) | 5.6 (3.0 to 7.2) | 8.0 (7.1 to 22.4) |
| write p99, running (ms) | 60 (24 to 95) | 48 (43 to 171) |
| write p99, paused (ms) | 21 (17 to 23) | 71 (38 to 247) |
| quiet tenants' write p99, running (ms) | 49 (21 to 82) | 44 (37 to 157) |
| quiet tenants' write p99, paused (ms) | 18 (15 to 20) | 59 (35 to 246) |
| write p99, running over paused | 2.92 (1.05 to 5.75) | 0.69 (0.69 to 1.13) |
| rewritten in an interval (MB) | 321 (258 to 334) | 342 (318 to 347) |
| rewritten per worker CPU-second (MB) | 221 (220 to 261) | 225 (208 to 234) |

No answer was wrong and no measured request failed in any of the six runs.
