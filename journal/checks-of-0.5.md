# Checks of 0.5

Every check here was made by a model that had not written the code that it checked. All ran on one machine of 32 cores, at a load of 60 to 150 unless it says otherwise.

## Hunts

| part | commit | found |
| --- | --- | --- |
| replication, and [every promise](audit-of-0.4.md) | 41716b6 | 21.1 to 21.10 |
| clients and applications | 41716b6 | 21.20 to 21.26 |
| the operator's tools | 41716b6 | 21.40 to 21.53 |
| the fixes of destroyed data, and of 20.54 and 20.55 | b42fd92 | 21.60 to 21.63; the fixes had caused three |
| the fixes of time | 1c29bc7 | 21.70 to 21.74; likewise three |
| the fixes of blocked clients, scripts and quotas | 1c29bc7 | 21.80 to 21.83; likewise three, and 21.83 followed from one |
| the fixes of the lost catalog, and of the operator's tools | 49bdfee, eb9f6dc | 21.90 to 21.92; likewise two |
| the fix of 21.24 | 35efda6 | 21.110, 21.111 |

**Nobody else has yet tried to break** the fixes of 12.13, 12.40, 12.41, 12.84, 15.30, 15.120, 16.52, 16.75, 16.100, 16.103, 20.3, 20.4, 20.8, 20.24, 20.27, 20.41, 20.51, 20.56, 21.20 to 21.23, 21.70, 21.74 and 21.90 to 21.92.
The tests of 20.24, 21.60, 21.63, 21.80 and 14.7 were not seen to fail without their fixes, though scripts on real processes did.

## Records of clients under faults

These are of 35efda6, which has every fix but those of 21.90 to 21.92.

| run | seeds | result |
| --- | --- | --- |
| `make promises` | 921101 | 77 held, 13 not checked |
| the same, through an upgrade from 0.4 | 921102 | 78 held, 12 not checked |
| faults aimed at primaries, with 2 or 3 replicas; one run through `upgrade --finish` | 921112, 921113, 921122, 921123, 921130, 921140, 921141 | clean |
| the same with one replica, whose clock stood still | 921111, 921121, 921153 | 2, 4 and 5 locks ended early. So did 2 on 0.4 |
| one replica, and no clock stood still | 921152 | clean |
| the simulation | 31100001 to 31110000 | all 10,000 passed |

The early locks were taken for the stated limit of an only clock that is wrong. They were not traced one by one.

## Tests that fail by chance

| tests | commit | runs | failures |
| --- | --- | --- | --- |
| end to end | 41716b6 | 3 | none |
| end to end | 1c29bc7, b28168a | 1 each | only `test_readme.py`: links to pages that were yet to be written, and a pattern that cut `known-issues` at its hyphen |
| end to end, under each sanitizer | 35efda6 | 1 each | the same links |
| the 12 strict ones of `tests/known_issues` | 50b2c73 | 10 | none |
| unit tests | 1c29bc7 | 1 | two of `LargeFleet`, every time: the fix of 20.22 read the catalog too often. Mended |
| unit tests, and under AddressSanitizer | 35efda6 | 1 each | `ASlowCountKeepsNoFileFromAPurge`, every time: its set-up raced the splits of its own keys |
| `Trial.ASeedReplaysExactly`, at a load of about 25 | b28168a | 50 | none |
| the flood under AddressSanitizer, and that of cold reads, likewise | 35efda6, b28168a | 10 each | none |

No unit test draws a fresh seed. The two causes of chance that were known, [16.100](bugs/16.100-a-seed-that-did-not-replay.md) and 16.75, are fixed.

## Tests that were changed

A second reader judged each existing test that a fix altered, three of them only [later](more-checks-of-0.5.md). All are as strict or stricter, but for two.
`OneWrongClock.NorByABackupOnItsMachine` and `NorWhenOnlyItsMachineIsLeft` are **weaker**: they expect `TRYAGAIN` where they expected the value.
That is bug 21.71, which has an expected failure of its own. The fix was kept, since a lock that ends early is worse than a refusal.

## What the fixes cost

Three hosts on a quiet machine of 32 cores, at default settings, with no TLS for tenants and the data in memory. `redis-benchmark -c 50 -r 100000` ran against 41716b6 and 7df24a9 in turn.
It does not check answers. Figures are thousands of commands a second, in the order of the runs.

| command | pipeline | 0.4 | with the fixes | ratio of the medians |
| --- | --- | --- | --- | --- |
| `SET` | 1 | 36.1, 34.8, 34.4 | 30.8, 30.0, 33.4 | 0.88 |
| `SET` | 16 | 448, 417, 406 | 396, 350, 461 | 0.95 |
| `SET EX` | 1 | 33.5, 29.7, 33.4 | 34.5, 34.5, 30.1 | 1.03 |
| `GET` | 1 | 59.0, 57.7, 48.4 | 52.2, 58.4, 53.9 | 0.94 |
| `GET` | 16 | 630, 587, 557 | 686, 657, 663 | 1.13 |
| `GET` of keys with a TTL | 16 | 672, 539, 680 | 672, 581, 628 | 0.93 |
| forwarded `SET` | 1 | 24.9, 24.7, 26.0 | 24.5, 22.9, 22.8 | 0.92 |
| forwarded `SET` | 16 | 352, 382, 363 | 373, 289, 339 | 0.93 |
| `LPUSH` | 16 | 78.8, 81.6, 73.3 | 69.5, 75.1, 75.9 | 0.95 |
| `HSET` | 16 | 214, 231, 189 | 171, 232, 180 | 0.84 |

Only the plain and the forwarded `SET` without a pipeline were slower in every run than in any of 0.4. Which fix costs that was not traced. A purge of that data took 1.2 s in all six runs.

## Leads

[The later checks](more-checks-of-0.5.md#leads) say which of these are left.

- One run of the case of 20.17 hung, with two hosts gone and no error in their logs. The logs were not kept, and it has not come back.
- A clone or backup stalls for about 30 s when its source's primary freezes.
- `XREADGROUP` of 400,000 entries gets `TRYAGAIN` each time, like 11.104. BullMQ's `QueueEvents` stalls for 5 s in a failover.
- At the quota, a script with a needless `ZADD` and `ZREM` passes for a worker, and can use up the workers' allowance.
- From the code only: an etcd that takes over 1 s a call blocks every handover.
