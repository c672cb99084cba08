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

The baseline and d2ef233, alternately, on a 32-vCPU AMD EPYC VM that ran nothing else, though its host had
other tenants. Every run is shown, in order.

| | baseline | d2ef233 |
| --- | --- | --- |
| rewritten per worker CPU-second (MB) | 140, 132, 136 | 216, 215, 209 |
| rewritten in an interval (MB) | 346, 340, 335 | 336, 336, 340 |
| operations a second, rewrites running | 67,708, 58,112, 65,075 | 71,981, 64,557, 63,920 |
| operations a second, paused | 61,116, 54,512, 67,106 | 77,172, 70,564, 71,641 |
| write p50, running (ms) | 1.52, 2.21, 1.94 | 1.67, 1.77, 1.72 |
| write p50, paused (ms) | 1.44, 1.54, 1.50 | 1.47, 1.43, 1.63 |
| write p99, running (ms) | 6.9, 13.6, 7.5 | 5.8, 4.7, 4.4 |
| write p99, paused (ms) | 6.6, 6.0, 5.2 | 4.1, 3.7, 3.7 |
| write p99, running over paused | 1.06, 2.27, 1.44 | 1.43, 1.30, 1.20 |
| the same for quiet tenants | 1.05, 2.41, 1.39 | 1.44, 1.29, 1.24 |
| read p99, running (ms) | 2.2, 4.5, 2.9 | 1.9, 1.9, 1.9 |
| read p99, paused (ms) | 1.6, 1.8, 2.0 | 1.4, 1.3, 1.5 |

The workers do 1.5 to 1.6 times as much for their CPU. Every p99 is lower than in any of the baseline's runs,
and operations a second with rewrites paused are higher. With rewrites running they are within the noise, as
are the p50s and the ratios. The ratio misses its target of 1.25 in two runs of three. No answer was wrong and
no measured request failed.

## Earlier figures

The baseline and 6196aa0, in the same way. The host's other tenants show most in the third pair. In the first
two, 6196aa0's workers did more for their CPU than d2ef233's above, beside much the same baseline. Those two
commits were not run against each other.

| | baseline | 6196aa0 |
| --- | --- | --- |
| rewritten per worker CPU-second (MB) | 140, 133, 135 | 228, 235, 142 |
| rewritten in an interval (MB) | 338, 330, 328 | 339, 340, 326 |
| operations a second, rewrites running | 72,356, 47,574, 56,461 | 67,212, 63,955, 47,408 |
| operations a second, paused | 75,399, 77,071, 34,675 | 70,218, 62,234, 50,423 |
| write p50, running (ms) | 1.37, 1.90, 1.58 | 1.41, 1.46, 4.79 |
| write p50, paused (ms) | 1.16, 1.50, 2.84 | 1.31, 1.29, 2.25 |
| write p99, running (ms) | 6.6, 35, 31 | 6.0, 5.9, 105 |
| write p99, paused (ms) | 11, 23, 79 | 15, 10, 101 |
| write p99, running over paused | 0.57, 1.53, 0.39 | 0.41, 0.59, 1.03 |
| the same for quiet tenants | 0.63, 1.50, 0.50 | 0.51, 0.62, 1.10 |

The workers do about 1.7 times as much for their CPU. Nothing else differs by more than the noise. No
answer was wrong and no measured request failed.

The ratios under 1 are not a gain from rewriting. The paused interval comes 5 s after a flat-out phase,
and may inherit its backlog. So the `steady` case measures that ratio, with no such phase.

One earlier run of 1aa7c41, on a calmer VM, gave 87,407 and 98,696 operations a second, and a write p99 of
3.77 ms running and 2.92 ms paused: a ratio of 1.29, and 1.23 for quiet tenants.

The baseline's first figures were taken under a load average of 38 to 105, and are superseded. Among them
was 221 MB per worker CPU-second, so even CPU time does not compare between machines.
