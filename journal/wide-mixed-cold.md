# Three benchmarks for speed work

The older benchmarks sent mostly `GET` and `SET`, to data in memory, beside peers with one leader. `wide`, `mixed` and `cold` cover the rest.
[Performance](../docs/performance.md#every-command-a-realistic-mix-and-cold-data) has their commands and headlines.

## Knowing every answer

A copy of each collection in the client would not fit beside gigabytes of data. So a key belongs to one connection, and its contents follow from two counts: items written and items
removed. After a failed write the key is replaced by a new one, and requests already sent to it count as failed. The price is that no two clients share a key.
Only the form of a `SCAN` page and of a stream id is checked. `DBSIZE` is left out, since a peer's tenants share one keyspace. `PUBLISH` has no subscribers.

## Methods

- **`wide`** tries each peer with three numbers of threads, for reads and for writes, pipelined and not, and keeps the fastest. A peer's batch of writes ends with `WAIT` or `WAITAOF`, which is cut off at 200 ms and
  counted as a success. Values of 4 KB and more have 32 connections. Forwarded kinds are not in the mean.
- **`mixed`** climbs by probes of 2 s, then descends from 1.35 times the best until a window of 20 s holds. Probes alone overstate it: version 0.3 held 18,000 of the writing mix for 2 s, and only 8,300 for 20 s.
- **`cold`** fills with no limit, compacts, drops the page cache and restarts in the cgroup. Strings are 55% of the values, and each type of collection 15%, so some of a collection's reads hit memory. Collections are
  read 24 at a time. In 128 MiB, Kvrocks with 96 workers was killed for lack of memory, so it has at most 48.

## What is weak

- **Kvrocks's writes in `wide` are not its best.** About 850 a second on 256 connections is what a `WAIT` that nearly always runs to its limit gives. With one leader, `cores-set` gets 30,000. The cause is not known.
- `mixed` can stop low. Two unlucky first probes cap it at 10,800, as happened to the writing mix at 3eb4e98. Take that figure as a lower bound.
- `mixed` and `cold-1kb` have one run each. `cold-100b`, and cgroups of version 2, have not been run.

## `wide`, kind by kind

Three alternated runs of 0.4 s for each kind, on a 32-vCPU AMD EPYC VM with one disk. The peers ran beside c50e703, and both versions' ratios use those runs. 3eb4e98 is the first commit to confirm reads, and was timed just before its last rebase.
The VM waited for its host's processors for 55, 27 and 0.5 s in c50e703's runs, of about 1,000 CPU-seconds each, and for 4.7, 0.2 and 0.4 s in the others. In `mixed` it waited 21 s with c50e703, and 1.7 with 3eb4e98.
A cell has thousands of requests a second, as the median and range, and then the microseconds of CPU that all the server's processes spend on each.

| kind | c50e703 | 3eb4e98 | Valkey | Kvrocks |
| --- | --- | --- | --- | --- |
| GET | 340 (324 to 358); 19 | 147 (123 to 148); 34 | 195 (183 to 249); 31 | 258 (180 to 293); 31 |
| MGET of 10 | 262 (216 to 290); 28 | 115 (97.9 to 133); 49 | 181 (171 to 213); 35 | 136 (105 to 160); 58 |
| SCAN of 10 | 133 (92.9 to 170); 50 | 96.5 (82.1 to 102); 55 | 192 (191 to 220); 31 | 211 (173 to 235); 38 |
| HGETALL | 307 (269 to 339); 24 | 136 (116 to 155); 41 | 172 (161 to 189); 35 | 173 (142 to 191); 46 |
| SISMEMBER | 338 (259 to 380); 22 | 149 (116 to 161); 37 | 194 (182 to 214); 33 | 240 (201 to 258); 33 |
| ZSCORE | 320 (262 to 352); 23 | 150 (113 to 152); 36 | 203 (174 to 216); 35 | 241 (199 to 242); 33 |
| ZREVRANGE of 10 | 279 (217 to 311); 27 | 123 (111 to 127); 44 | 183 (175 to 203); 34 | 141 (112 to 160); 56 |
| LRANGE of 10 | 280 (227 to 289); 26 | 129 (121 to 129); 43 | 180 (164 to 212); 37 | 187 (155 to 224); 43 |
| XREVRANGE of 10 | 219 (176 to 222); 33 | 107 (101 to 109); 51 | 149 (123 to 169); 40 | 123 (104 to 151); 65 |
| PUBLISH | 230 (203 to 261); 31 | 149 (139 to 161); 33 | 178 (172 to 188); 38 | 13.3 (7.88 to 15.4); 200 |
| forwarded GET | 93.1 (68 to 100); 59 | 79.1 (76.1 to 84.5); 62 |  |  |
| forwarded HGETALL | 93.5 (69.4 to 93.5); 58 | 73.5 (64.4 to 73.6); 68 |  |  |
| GET, pipeline 16 | 3,355 (2,997 to 4,017); 2.2 | 1,495 (1,390 to 1,602); 3.8 | 2,019 (1,922 to 2,230); 4.3 | 1,262 (1,199 to 1,380); 6.3 |
| MGET of 10, pipeline 16 | 1,061 (838 to 1,191); 6.8 | 569 (535 to 584); 10 | 525 (500 to 529); 16 | 264 (257 to 283); 30 |
| SCAN of 10, pipeline 16 | 239 (153 to 245); 16 | 168 (145 to 183); 19 | 1,025 (1,025 to 1,159); 8.1 | 579 (534 to 669); 14 |
| HGETALL, pipeline 16 | 1,844 (1,436 to 2,224); 3.9 | 891 (822 to 895); 6.3 | 485 (425 to 505); 17 | 384 (371 to 500); 20 |
| SISMEMBER, pipeline 16 | 2,278 (1,887 to 2,489); 3 | 1,164 (1,164 to 1,232); 4.8 | 1,666 (1,518 to 1,888); 5 | 1,054 (989 to 1,379); 7.5 |
| ZSCORE, pipeline 16 | 2,126 (1,822 to 2,243); 3.3 | 1,075 (1,065 to 1,085); 5.3 | 1,420 (1,389 to 1,559); 5.9 | 848 (834 to 1,272); 9.4 |
| ZREVRANGE of 10, pipeline 16 | 1,052 (1,034 to 1,171); 6.7 | 611 (592 to 631); 9.4 | 674 (657 to 756); 12 | 229 (223 to 338); 34 |
| LRANGE of 10, pipeline 16 | 1,188 (1,164 to 1,324); 5.9 | 668 (651 to 743); 8.6 | 863 (723 to 903); 9.5 | 462 (436 to 678); 17 |
| XREVRANGE of 10, pipeline 16 | 647 (590 to 684); 11 | 395 (388 to 426); 14 | 276 (201 to 278); 29 | 230 (223 to 309); 34 |
| PUBLISH, pipeline 16 | 1,601 (1,414 to 1,668); 4 | 1,093 (1,037 to 1,426); 5.4 | 1,198 (1,138 to 1,297); 6.8 | 13.5 (12.6 to 13.8); 148 |
| forwarded GET, pipeline 16 | 797 (695 to 902); 6.3 | 604 (553 to 700); 7.9 |  |  |
| forwarded HGETALL, pipeline 16 | 375 (333 to 455); 12 | 327 (302 to 344); 13 |  |  |
| SET | 81.2 (77.7 to 90.8); 55 | 73.3 (69.5 to 81.8); 56 | 24.6 (22.3 to 26.1); 188 | 0.862 (0.852 to 1.22); 830 |
| MSET of 10 | 52 (51.6 to 61.5); 88 | 51.6 (46.4 to 55.3); 87 | 18.1 (17.8 to 20.5); 266 | 1.19 (0.858 to 1.2); 977 |
| EXPIRE | 75.2 (68.3 to 90.3); 60 | 68.4 (64.4 to 76.2); 59 | 26.1 (23.2 to 27.7); 176 | 0.86 (0.855 to 1.23); 826 |
| SET/DEL | 80.3 (77.1 to 98.8); 54 | 76.4 (71.9 to 80.4); 56 | 28 (24.7 to 31.3); 164 | 0.856 (0.851 to 1.23); 864 |
| INCR | 86.6 (83.4 to 104); 50 | 79.7 (71.1 to 83.9); 54 | 29.2 (27.5 to 31.1); 162 | 0.852 (0.851 to 0.855); 814 |
| SETBIT | 92.6 (85.2 to 104); 47 | 87.2 (72.5 to 91.2); 50 | 23.5 (18.9 to 29.1); 199 | 0.857 (0.851 to 0.859); 843 |
| HSET | 64.1 (58.4 to 67.8); 72 | 59.8 (53 to 64.2); 75 | 25 (24.6 to 35); 185 | 0.864 (0.864 to 1.19); 816 |
| SADD | 73.7 (60.4 to 76.9); 57 | 63.9 (57.9 to 64); 68 | 24.8 (23.1 to 26.6); 185 | 0.849 (0.848 to 1.17); 970 |
| ZADD | 40.6 (37.2 to 46.2); 104 | 39.7 (36.5 to 41.9); 111 | 21.4 (13 to 26.3); 216 | 0.86 (0.855 to 1.21); 866 |
| LPUSH | 60.5 (52.9 to 68.2); 71 | 58.1 (53.9 to 65.5); 76 | 36.2 (23.7 to 38.8); 146 | 0.852 (0.851 to 0.855); 897 |
| LPUSH/RPOP | 60.3 (50.9 to 67.7); 72 | 54.3 (50.8 to 63); 80 | 24.6 (22.7 to 38.7); 187 | 0.851 (0.85 to 0.859); 823 |
| XADD | 49 (42.3 to 49.6); 88 | 47 (43.6 to 47); 95 | 28.2 (24.2 to 34); 169 | 0.852 (0.852 to 1.22); 797 |
| XADD/XREADGROUP | 47.2 (41.8 to 48.2); 96 | 44.2 (40.2 to 45.1); 100 | 21.5 (20.2 to 24.1); 222 | 0.852 (0.851 to 1.14); 938 |
| MULTI of 2 | 72.3 (65.7 to 81.1); 62 | 63.4 (57.6 to 63.6); 72 | 23.9 (22 to 32.3); 204 | 0.857 (0.795 to 1.05); 987 |
| EVAL | 60.5 (56.5 to 70.7); 76 | 53 (47.4 to 59.7); 89 | 25 (24.9 to 28.7); 183 | 0.852 (0.844 to 0.856); 987 |
| forwarded SET | 72.3 (65.5 to 77.3); 63 | 61.8 (53.3 to 62.3); 73 |  |  |
| forwarded ZADD | 34.4 (33.8 to 39.1); 132 | 30.3 (27.9 to 31.6); 150 |  |  |
| SET, pipeline 16 | 626 (565 to 637); 7.3 | 614 (491 to 652); 7.6 | 151 (144 to 181); 34 | 13.7 (10.8 to 13.7); 156 |
| MSET of 10, pipeline 16 | 140 (118 to 145); 26 | 125 (120 to 143); 29 | 51.6 (41 to 67.6); 105 | 10.9 (8.9 to 12.2); 303 |
| EXPIRE, pipeline 16 | 610 (553 to 649); 7.2 | 552 (482 to 578); 8.1 | 306 (238 to 317); 19 | 13.6 (13.2 to 13.7); 152 |
| SET/DEL, pipeline 16 | 616 (586 to 635); 7.1 | 543 (519 to 642); 8.6 | 186 (178 to 332); 27 | 13.7 (13.3 to 14.9); 161 |
| INCR, pipeline 16 | 632 (580 to 639); 7.1 | 577 (498 to 632); 7.8 | 225 (216 to 301); 23 | 13.6 (13.3 to 13.6); 154 |
| SETBIT, pipeline 16 | 564 (546 to 641); 7.6 | 505 (476 to 567); 8.9 | 202 (172 to 225); 26 | 14.5 (14 to 15.2); 146 |
| HSET, pipeline 16 | 194 (180 to 200); 22 | 155 (133 to 171); 26 | 159 (157 to 201); 33 | 13.6 (13.5 to 15.1); 175 |
| SADD, pipeline 16 | 368 (338 to 401); 12 | 329 (278 to 335); 13 | 172 (149 to 188); 31 | 13.3 (13.1 to 13.6); 185 |
| ZADD, pipeline 16 | 92.7 (83.4 to 105); 45 | 85.7 (73.7 to 100); 49 | 139 (123 to 140); 39 | 12.9 (12.6 to 13.9); 217 |
| LPUSH, pipeline 16 | 246 (213 to 283); 18 | 206 (198 to 267); 21 | 178 (155 to 303); 29 | 13.4 (13.2 to 13.6); 182 |
| LPUSH/RPOP, pipeline 16 | 256 (227 to 281); 17 | 222 (206 to 266); 19 | 183 (163 to 208); 29 | 13.5 (13.3 to 15.4); 181 |
| XADD, pipeline 16 | 144 (134 to 164); 30 | 129 (119 to 137); 32 | 148 (132 to 178); 35 | 13.2 (13 to 14.2); 196 |
| XADD/XREADGROUP, pipeline 16 | 47.4 (45.2 to 48.4); 80 | 41.4 (37.8 to 44.5); 92 | 82.1 (78.6 to 107); 66 | 12.5 (11.9 to 13.6); 224 |
| MULTI of 2, pipeline 16 | 80.9 (80.1 to 90.5); 42 | 69.9 (67.5 to 87.6); 49 | 120 (113 to 160); 46 | 3.84 (3.73 to 4.17); 374 |
| EVAL, pipeline 16 | 287 (259 to 332); 14 | 234 (211 to 280); 18 | 170 (162 to 323); 31 | 4.28 (3.99 to 4.35); 365 |
| forwarded SET, pipeline 16 | 604 (562 to 615); 7.2 | 492 (470 to 502); 9.2 |  |  |
| forwarded ZADD, pipeline 16 | 90.7 (86.4 to 107); 43 | 75.5 (73 to 93.7); 54 |  |  |
| SET, 2,000 connections | 127 (120 to 140); 47 | 109 (91.1 to 117); 53 | 46.5 (41.2 to 80.2); 151 | 6.63 (6.62 to 6.66); 263 |
| GET 4 KB | 143 (142 to 153); 35 | 41.8 (38.1 to 42); 83 | 159 (144 to 176); 51 | 147 (109 to 166); 52 |
| GET 100 KB | 17.8 (15.4 to 20.2); 237 | 17 (15.8 to 17.3); 212 | 66.8 (61.8 to 77.4); 120 | 36.4 (36.3 to 39); 208 |
| forwarded GET 100 KB | 15.9 (12.6 to 18.3); 198 | 13.4 (12.9 to 14.3); 215 |  |  |
| GET 4 KB, pipeline 16 | 514 (438 to 588); 6.4 | 440 (434 to 460); 6.5 | 848 (741 to 863); 9.8 | 553 (479 to 595); 14 |
| GET 100 KB, pipeline 16 | 52.5 (42 to 59.3); 60 | 38.4 (34.7 to 40.4); 67 | 93.6 (83 to 100); 84 | 52.5 (44.6 to 59.1); 149 |
| forwarded GET 100 KB, pipeline 16 | 21.7 (18.3 to 24); 137 | 20.2 (16.8 to 22.9); 145 |  |  |
| SET 4 KB | 15.4 (15.2 to 18); 172 | 15.5 (15.1 to 17.2); 199 | 3.65 (3.38 to 4.89); 357 | 0.113 (0.11 to 0.156); 5,031 |
| APPEND to 100 KB | 3.07 (2.67 to 3.61); 1,278 | 2.8 (2.65 to 3.05); 1,302 | 5.58 (5.14 to 6.54); 257 | 0.152 (0.108 to 0.153); 5,256 |
| SET 100 KB | 3.97 (3.66 to 4.52); 946 | 4.03 (3.68 to 4.09); 960 | 1.81 (1.76 to 2.6); 891 | 0.108 (0.108 to 0.152); 6,781 |
| forwarded SET 100 KB | 3.6 (3.13 to 3.65); 1,082 | 3.01 (2.95 to 3.15); 1,249 |  |  |
| SET 4 KB, pipeline 16 | 56.3 (55.5 to 59); 65 | 53.2 (52.1 to 54); 69 | 22.8 (21.6 to 29.1); 71 | 2.13 (2.05 to 2.15); 560 |
| APPEND to 100 KB, pipeline 16 | 2.61 (2.16 to 3.29); 1,329 | 2.74 (2.69 to 3.09); 1,260 | 60.1 (55.7 to 77.6); 28 | 1.25 (1.11 to 1.35); 2,289 |
| SET 100 KB, pipeline 16 | 4.24 (4.19 to 4.33); 898 | 4.1 (3.98 to 4.19); 947 | 3.11 (2.87 to 3.9); 603 | 1.08 (1.04 to 1.13); 2,384 |
| forwarded SET 100 KB, pipeline 16 | 3.22 (3.1 to 3.4); 1,188 | 3.15 (2.78 to 3.33); 1,209 |  |  |

A lone `SET` takes 613 us (606 to 740) at c50e703, and 733 (676 to 779) at 3eb4e98. With 100 B, it logs 129 bytes, a lone `ZADD` about 2,200, and an `XADD` 1,300.
