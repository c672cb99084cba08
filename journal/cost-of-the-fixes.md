# What fixes cost a request

## The fixes of 0.3

Version 0.2 and the fixes ran in turn on a 32-core VM that ran nothing else, with three hosts and no TLS. Figures are in thousands: the median, and the range.
In some runs the VM's own host took much of its processor time, and those are the low ends. Every median lies within 0.2's range, so a cost of a few percent would not show.
That of scripts is probably real: 0.3 was slower in six pairs of seven for the first, and five for the second. It was not traced, but [3.9](bugs/3.9-scripts-hold-the-loop.md) added a timer to each.

`make bench BENCH='set get'`, five runs each, at 3d11fe7:

| | 0.2 | 0.3 | ratio |
| --- | --- | --- | --- |
| `SET`s a second, one database | 34.5 (24.1 to 41.3) | 33.8 (30.6 to 35) | 0.98 |
| the same, pipeline 16 | 280 (92.4 to 352) | 288 (256 to 312) | 1.03 |
| `SET`s a second, 24 databases | 37.7 (35.8 to 44.6) | 39.4 (37.9 to 41.5) | 1.04 |
| the same, pipeline 16 | 346 (122 to 395) | 351 (288 to 369) | 1.01 |
| cached `GET`s a CPU-second | 44.3 (42.9 to 48.9) | 43.8 (41.2 to 53.5) | 0.99 |
| the same, pipeline 16 | 303 (292 to 348) | 292 (273 to 313) | 0.96 |

Requests a second from `redis-benchmark -r 100000 -P 16` at the primary, seven runs each, at 938b5aa:

| | 0.2 | 0.3 | ratio |
| --- | --- | --- | --- |
| `SET` | 426 (130 to 476) | 410 (142 to 483) | 0.96 |
| `GET` | 786 (551 to 920) | 845 (540 to 908) | 1.08 |
| `EVAL_RO "return 1"` | 388 (222 to 420) | 324 (184 to 403) | 0.84 |
| a script with one `GET` | 236 (132 to 262) | 217 (123 to 229) | 0.92 |
| `HSET` | 292 (173 to 307) | 270 (200 to 294) | 0.92 |
| `LPUSH` | 90.7 (57.3 to 92.7) | 86.4 (61.1 to 94.8) | 0.95 |
| `LPOP` | 101 (58.4 to 109) | 101 (40.1 to 109) | 1.00 |
| `ZADD` | 47.7 (28.4 to 54.3) | 49.4 (13.1 to 53.9) | 1.03 |
| `PUBLISH` to nobody | 806 (303 to 941) | 767 (243 to 879) | 0.95 |

The later fixes, by `redis-benchmark` as above, five runs each. The VM's host took a changing share of its time, so a cost of under a fifth would not show.

| | ba63e99 | 067ba7b | ratio |
| --- | --- | --- | --- |
| `SET` | 316 (270 to 408) | 316 (217 to 427) | 1.00 |
| `GET` | 758 (579 to 870) | 625 (575 to 805) | 0.83 |
| `EVAL_RO "return 1"` | 279 (183 to 371) | 265 (205 to 394) | 0.95 |
| `HSET` | 153 (135 to 207) | 153 (134 to 260) | 1.01 |
| `LPUSH` | 67.4 (66.5 to 80.5) | 69.4 (64.0 to 93.7) | 1.03 |
| `LPOP` | 79.8 (66.4 to 108) | 78.1 (66.6 to 109) | 0.98 |

In the two runs of each that the host left alone, `GET` made 784 and 870 before, and 805 and 788 after.

## The rules of 0.6

`make bench BENCH='confirm-near --runs 1'`, with 0.5 and 6908f7da in turn, three times each, on a 32-core VM that ran nothing else. Three hosts were on loopback, with no TLS, and the data was in memory.
The rules were timed together, and not one by one.

| a second | 0.5 | 6908f7da | ratio of medians |
| --- | --- | --- | --- |
| `GET`, one client | 4,047; 4,365; 3,861 | 3,918; 4,009; 3,785 | 0.97 |
| `SET`, one client | 1,539; 1,557; 1,412 | 1,551; 1,646; 1,499 | 1.01 |
| forwarded `SET`, one client | 1,074; 1,119; 1,103 | 1,209; 938; 1,111 | 1.01 |
| `GET`, many clients | 146,000; 159,000; 152,000 | 150,000; 160,000; 146,000 | 0.99 |
| the same, pipeline 16 | 1.59; 1.68; 1.62 million | 1.45; 1.75; 1.51 million | 0.93 |
| `SET`, many clients | 53,600; 61,500; 57,500 | 54,700; 52,800; 53,400 | 0.93 |

The last is probably a real cost: a `SET` took 48.4 µs of CPU where it took 45.6, and its p99 was 8.3 ms where it was 7.5. It was not traced. The [order of late writes](late-writes.md) is the only new work on that path.
