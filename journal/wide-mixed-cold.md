# Three benchmarks for speed work

The older benchmarks sent mostly `GET` and `SET`, to data in memory, beside peers with one leader. `wide`, `mixed` and `cold` cover the rest.
[Another page](figures-before-0.6.md#every-command-a-realistic-mix-and-cold-data) has their commands and headlines.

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

- **Kvrocks's writes in `wide` are not its best.** About 850 a second on 256 connections is what a `WAIT` that nearly always runs to its limit gives. With one leader, `cores-set` gets 30,000. [The cause was in the benchmark](timing-0.6.md#kvrockss-writes-had-stalled-by-our-mistake).
- `mixed` can stop low. Two unlucky first probes cap it at 10,800, as happened to the writing mix at 3eb4e98. Take that figure as a lower bound.
- `mixed` and `cold-1kb` have one run each. `cold-100b`, and cgroups of version 2, have not been run.

## `wide` at 0955c55, kind by kind

Three alternated runs of 0.4 s for each kind (`wide --runs 1 --window 34`), with no warm-up, on a 32-vCPU AMD EPYC VM with one disk. The peers ran beside c50e703, and each run of 0955c55 is compared with the run just before it.
Ratios for single kinds, and all ratios between the versions, come from rates rounded to three digits.

- **The first pair flatters 0955c55.** The VM waited for its host's processors for 90, 0.7 and 2.8 s in the runs of c50e703 and the peers, of about 1,000 CPU-seconds each. It waited under 0.8 s in each of the others.
- Valkey's `SET`s were a quarter slower than in the earlier timing below. That accounts for more of the rise in Neap's ratio for `SET` than Neap's own rate does.
- In the third run, pipelined `EXPIRE`, `SET`/`DEL` and forwarded `SET` fell to about half of their rates in the other two, with no more CPU for each. That suggests a wait. The cause is not known.
- `GET` of 4 KB, on 32 connections, lost the most.

A cell has thousands of requests a second, as the median and range. Neap's then have the microseconds of CPU that all of its processes spend on each.

| kind | c50e703 | 0955c55 | ratio | Valkey | Kvrocks |
| --- | --- | --- | --- | --- | --- |
| GET | 346 (300 to 355); 19 | 171 (165 to 188); 31 | 0.54 (0.48 to 0.55) | 175 (160 to 210) | 268 (200 to 299) |
| MGET of 10 | 245 (215 to 267); 29 | 144 (137 to 166); 42 | 0.64 (0.54 to 0.68) | 167 (136 to 196) | 153 (105 to 165) |
| SCAN of 10 | 103 (91.2 to 140); 61 | 94.8 (93.3 to 112); 55 | 0.91 (0.68 to 1.23) | 191 (168 to 204) | 234 (164 to 253) |
| HGETALL | 289 (179 to 312); 25 | 191 (173 to 212); 32 | 0.66 (0.55 to 1.18) | 166 (147 to 171) | 201 (136 to 203) |
| SISMEMBER | 306 (279 to 345); 24 | 197 (192 to 216); 31 | 0.64 (0.56 to 0.77) | 188 (181 to 193) | 273 (191 to 275) |
| ZSCORE | 310 (283 to 315); 24 | 204 (181 to 213); 31 | 0.69 (0.57 to 0.72) | 178 (174 to 179) | 251 (182 to 261) |
| ZREVRANGE of 10 | 247 (233 to 256); 30 | 186 (176 to 198); 34 | 0.75 (0.69 to 0.85) | 165 (161 to 166) | 151 (107 to 160) |
| LRANGE of 10 | 269 (264 to 275); 27 | 171 (168 to 195); 36 | 0.64 (0.61 to 0.74) | 173 (168 to 173) | 205 (148 to 212) |
| XREVRANGE of 10 | 205 (201 to 206); 35 | 128 (119 to 147); 47 | 0.64 (0.58 to 0.72) | 126 (101 to 148) | 137 (95.1 to 144) |
| PUBLISH | 213 (156 to 222); 32 | 163 (161 to 168); 35 | 0.76 (0.73 to 1.08) | 153 (153 to 178) | 13.8 (11.1 to 15.4) |
| forwarded GET | 71.4 (46.2 to 88.9); 76 | 108 (100 to 109); 48 | 1.40 (1.23 to 2.34) | | |
| forwarded HGETALL | 87.5 (73.9 to 87.6); 60 | 94.3 (92.4 to 96.4); 55 | 1.10 (1.05 to 1.28) | | |
| GET, pipeline 16 | 3,014 (3,003 to 3,142); 2.5 | 1,871 (1,803 to 1,874); 3.4 | 0.60 (0.60 to 0.62) | 1,547 (1,200 to 2,264) | 1,440 (938 to 1,525) |
| MGET of 10, pipeline 16 | 918 (828 to 1,060); 7.6 | 615 (602 to 633); 9.9 | 0.66 (0.58 to 0.76) | 359 (336 to 360) | 287 (218 to 315) |
| SCAN of 10, pipeline 16 | 201 (197 to 219); 19 | 245 (219 to 300); 16 | 1.24 (1.00 to 1.49) | 905 (753 to 954) | 696 (488 to 775) |
| HGETALL, pipeline 16 | 1,703 (1,633 to 1,768); 4.2 | 990 (964 to 1,069); 6.2 | 0.59 (0.56 to 0.63) | 431 (313 to 487) | 500 (334 to 507) |
| SISMEMBER, pipeline 16 | 2,085 (1,984 to 2,247); 3.4 | 1,469 (1,324 to 1,532); 4.2 | 0.65 (0.64 to 0.77) | 1,365 (1,032 to 1,677) | 1,275 (830 to 1,294) |
| ZSCORE, pipeline 16 | 1,869 (1,779 to 2,017); 3.8 | 1,317 (1,207 to 1,379); 4.7 | 0.68 (0.65 to 0.74) | 1,405 (952 to 1,528) | 1,111 (781 to 1,215) |
| ZREVRANGE of 10, pipeline 16 | 966 (920 to 1,032); 7.1 | 829 (820 to 851); 7.4 | 0.86 (0.82 to 0.89) | 641 (562 to 802) | 318 (216 to 325) |
| LRANGE of 10, pipeline 16 | 1,218 (1,140 to 1,253); 5.7 | 795 (784 to 854); 7.7 | 0.70 (0.63 to 0.70) | 767 (658 to 916) | 553 (354 to 585) |
| XREVRANGE of 10, pipeline 16 | 621 (575 to 638); 11 | 450 (434 to 474); 14 | 0.75 (0.71 to 0.76) | 200 (186 to 228) | 284 (176 to 289) |
| PUBLISH, pipeline 16 | 1,405 (1,318 to 1,457); 4.4 | 1,074 (1,033 to 1,204); 5.3 | 0.81 (0.71 to 0.86) | 1,088 (913 to 1,231) | 13.4 (7.13 to 14.4) |
| forwarded GET, pipeline 16 | 747 (731 to 781); 6.7 | 779 (705 to 823); 6.6 | 1.04 (0.96 to 1.05) | | |
| forwarded HGETALL, pipeline 16 | 377 (320 to 378); 12 | 400 (374 to 442); 12 | 1.17 (1.06 to 1.17) | | |
| SET | 79.3 (74.6 to 87.9); 56 | 84.4 (81 to 94.5); 54 | 1.02 (0.96 to 1.27) | 18.3 (14.3 to 26.5) | 1.22 (0.853 to 1.22) |
| MSET of 10 | 50.7 (45.6 to 55.8); 88 | 56.5 (54.3 to 61.4); 84 | 1.19 (1.01 to 1.21) | 14.7 (12.8 to 19.5) | 0.857 (0.852 to 1.21) |
| EXPIRE | 72.1 (66.4 to 79.6); 60 | 76.9 (73.6 to 87.2); 62 | 1.16 (0.92 to 1.21) | 21 (20.8 to 26.2) | 0.853 (0.85 to 1.23) |
| SET/DEL | 68.6 (67.3 to 89.8); 66 | 85.4 (84.6 to 95.4); 55 | 1.24 (0.94 to 1.42) | 23.4 (18.8 to 25.9) | 0.856 (0.855 to 0.874) |
| INCR | 76.6 (73 to 95.7); 58 | 89.9 (87.9 to 103); 53 | 1.15 (0.94 to 1.41) | 20.9 (17.7 to 27.6) | 0.856 (0.851 to 0.873) |
| SETBIT | 76.6 (72.7 to 92.9); 58 | 90.3 (89.8 to 101); 52 | 1.18 (0.97 to 1.39) | 21.6 (21.5 to 26.2) | 0.856 (0.853 to 1.23) |
| HSET | 61.1 (54.2 to 63); 75 | 79 (78.9 to 82); 60 | 1.29 (1.25 to 1.51) | 19.7 (19 to 27.6) | 0.853 (0.85 to 0.855) |
| SADD | 66.7 (61.2 to 76.4); 69 | 83.5 (82.9 to 91.3); 55 | 1.25 (1.09 to 1.49) | 20.7 (16.2 to 27.3) | 0.856 (0.854 to 1.22) |
| ZADD | 38.1 (31 to 45.2); 115 | 59.5 (57.5 to 59.7); 80 | 1.51 (1.32 to 1.93) | 19.3 (16.9 to 23.3) | 1.21 (0.854 to 1.21) |
| LPUSH | 56.7 (48.1 to 64.8); 80 | 74.8 (68.2 to 79.7); 63 | 1.32 (1.05 to 1.66) | 20.9 (18.3 to 24.5) | 0.867 (0.853 to 1.22) |
| LPUSH/RPOP | 59.8 (47.5 to 64.8); 74 | 73 (64.6 to 79.9); 64 | 1.22 (1.00 to 1.68) | 26.5 (17.8 to 37.1) | 0.857 (0.856 to 0.869) |
| XADD | 47 (42.5 to 51.8); 96 | 64.2 (59.6 to 66.9); 74 | 1.37 (1.15 to 1.57) | 18.8 (18.5 to 24.7) | 0.857 (0.851 to 1.22) |
| XADD/XREADGROUP | 46.5 (42.7 to 47.2); 97 | 53.8 (51 to 59.6); 87 | 1.16 (1.08 to 1.40) | 19.6 (16.4 to 26.2) | 0.859 (0.852 to 1.19) |
| MULTI of 2 | 65 (62.6 to 71.8); 69 | 83.1 (73.8 to 89.7); 58 | 1.33 (1.03 to 1.38) | 17.3 (13.1 to 35.2) | 0.857 (0.852 to 0.859) |
| EVAL | 53.1 (51.8 to 63.3); 84 | 72.3 (62.6 to 73.4); 65 | 1.38 (0.99 to 1.40) | 21.7 (18.4 to 40) | 0.86 (0.851 to 0.862) |
| forwarded SET | 62.3 (61.2 to 74.9); 71 | 79.2 (69.8 to 80.8); 61 | 1.29 (0.93 to 1.30) | | |
| forwarded ZADD | 33.6 (28.4 to 35.2); 135 | 45.2 (43 to 48.2); 106 | 1.43 (1.22 to 1.59) | | |
| SET, pipeline 16 | 540 (516 to 629); 8.6 | 568 (540 to 621); 8.2 | 1.05 (0.86 to 1.20) | 178 (118 to 184) | 13.6 (13.2 to 15) |
| MSET of 10, pipeline 16 | 124 (114 to 138); 29 | 137 (121 to 144); 26 | 1.10 (0.88 to 1.26) | 62.4 (33.9 to 63.1) | 12.1 (10.5 to 12.1) |
| EXPIRE, pipeline 16 | 517 (492 to 586); 8.4 | 488 (260 to 586); 8 | 0.83 (0.53 to 1.13) | 249 (151 to 278) | 13.6 (13 to 13.7) |
| SET/DEL, pipeline 16 | 572 (545 to 639); 7.2 | 532 (233 to 606); 7.5 | 0.83 (0.41 to 1.11) | 202 (131 to 245) | 13.7 (12.7 to 15.2) |
| INCR, pipeline 16 | 539 (472 to 656); 8.1 | 616 (526 to 675); 6.8 | 1.25 (0.80 to 1.31) | 224 (149 to 247) | 13.7 (13.5 to 15.4) |
| SETBIT, pipeline 16 | 526 (491 to 584); 8.4 | 571 (518 to 643); 7.3 | 1.16 (0.89 to 1.22) | 200 (196 to 222) | 13.7 (13.6 to 15.3) |
| HSET, pipeline 16 | 175 (164 to 208); 24 | 344 (319 to 355); 13 | 1.97 (1.53 to 2.16) | 164 (113 to 216) | 13.7 (13.7 to 14.8) |
| SADD, pipeline 16 | 343 (296 to 401); 12 | 434 (368 to 435); 10 | 1.27 (0.92 to 1.47) | 186 (136 to 221) | 13.6 (12.8 to 14.4) |
| ZADD, pipeline 16 | 88 (80.2 to 104); 47 | 170 (126 to 185); 24 | 2.10 (1.21 to 2.12) | 127 (111 to 150) | 13.6 (12.3 to 13.9) |
| LPUSH, pipeline 16 | 236 (187 to 296); 19 | 256 (235 to 301); 17 | 1.28 (0.79 to 1.37) | 175 (144 to 209) | 13.7 (13.3 to 13.7) |
| LPUSH/RPOP, pipeline 16 | 240 (209 to 274); 18 | 254 (186 to 320); 17 | 1.22 (0.68 to 1.33) | 183 (127 to 197) | 13.6 (12.9 to 13.6) |
| XADD, pipeline 16 | 125 (122 to 153); 35 | 190 (159 to 191); 23 | 1.52 (1.04 to 1.57) | 141 (126 to 179) | 14.7 (13.5 to 14.8) |
| XADD/XREADGROUP, pipeline 16 | 45.9 (43.7 to 51); 79 | 128 (124 to 129); 32 | 2.81 (2.43 to 2.93) | 86.1 (77 to 86.7) | 13.6 (12.3 to 13.7) |
| MULTI of 2, pipeline 16 | 71.5 (71.2 to 88.7); 48 | 319 (300 to 321); 14 | 4.46 (3.38 to 4.51) | 110 (99.1 to 130) | 4.4 (3.41 to 4.43) |
| EVAL, pipeline 16 | 243 (180 to 268); 17 | 213 (201 to 303); 19 | 0.83 (0.79 to 1.68) | 191 (119 to 192) | 4.47 (3.84 to 4.9) |
| forwarded SET, pipeline 16 | 516 (490 to 673); 8.8 | 477 (309 to 563); 9.3 | 0.71 (0.63 to 1.09) | | |
| forwarded ZADD, pipeline 16 | 78.2 (75.2 to 105); 52 | 124 (113 to 152); 32 | 1.65 (1.08 to 1.94) | | |
| SET, 2,000 connections | 102 (92.1 to 146); 57 | 127 (107 to 149); 45 | 1.25 (0.73 to 1.62) | 41.2 (36.3 to 53.9) | 6.63 (6.62 to 6.64) |
| GET 4 KB | 145 (128 to 178); 37 | 49.7 (49.6 to 56.8); 79 | 0.34 (0.32 to 0.39) | 156 (144 to 171) | 151 (135 to 154) |
| GET 100 KB | 18.6 (16.8 to 21.3); 222 | 20.4 (18.5 to 21.4); 194 | 1.15 (0.87 to 1.21) | 66.3 (65.8 to 73.7) | 36.9 (35.7 to 44.9) |
| forwarded GET 100 KB | 15.9 (15.7 to 18.8); 189 | 13.6 (12.1 to 16.6); 208 | 0.86 (0.64 to 1.06) | | |
| GET 4 KB, pipeline 16 | 432 (405 to 567); 7.5 | 373 (350 to 516); 7.3 | 0.86 (0.62 to 1.27) | 977 (882 to 1,025) | 581 (577 to 613) |
| GET 100 KB, pipeline 16 | 40.3 (39.2 to 56.1); 78 | 31.8 (30.7 to 41.9); 83 | 0.76 (0.57 to 1.07) | 98.8 (95.6 to 101) | 59.5 (51.8 to 60.7) |
| forwarded GET 100 KB, pipeline 16 | 21.6 (17.6 to 29.1); 140 | 18.6 (17.7 to 22.1); 158 | 0.86 (0.61 to 1.26) | | |
| SET 4 KB | 15.5 (10.5 to 18.1); 182 | 13.4 (12 to 15.4); 238 | 0.77 (0.74 to 1.47) | 3.86 (3.72 to 3.98) | 0.157 (0.108 to 0.157) |
| APPEND to 100 KB | 2.56 (2.4 to 3.38); 1,438 | 9.95 (9.42 to 19.1); 374 | 3.89 (2.79 to 7.96) | 6.04 (3.38 to 6.2) | 0.153 (0.153 to 0.153) |
| SET 100 KB | 3.7 (2.89 to 4.3); 1,076 | 3.28 (3.02 to 3.97); 1,256 | 0.82 (0.76 to 1.37) | 2.16 (2.12 to 2.19) | 0.153 (0.108 to 0.153) |
| forwarded SET 100 KB | 2.65 (2.27 to 3.57); 1,391 | 2.78 (2.54 to 2.84); 1,433 | 1.07 (0.71 to 1.22) | | |
| SET 4 KB, pipeline 16 | 47.6 (32.5 to 58.9); 76 | 47.1 (43.2 to 58.5); 81 | 0.99 (0.73 to 1.80) | 25.3 (19.2 to 26) | 2.17 (2.14 to 2.23) |
| APPEND to 100 KB, pipeline 16 | 2.29 (2.03 to 2.89); 1,462 | 78.5 (57.2 to 91.3); 46 | 34 (20 to 45) | 61 (54 to 63) | 1.13 (1.09 to 1.13) |
| SET 100 KB, pipeline 16 | 3.84 (2.86 to 3.87); 1,180 | 3.24 (3.22 to 4.4); 1,068 | 0.84 (0.84 to 1.54) | 3.25 (3.13 to 4.21) | 1.08 (1.03 to 1.11) |
| forwarded SET 100 KB, pipeline 16 | 2.74 (2.37 to 3.19); 1,328 | 2.81 (2.28 to 2.97); 1,286 | 1.03 (0.71 to 1.25) | | |

## `wide` at 3eb4e98, kind by kind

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
