# The tail of a mixed fleet

**The problem.** In `mixed`, p99 passed 10 ms while the median was about 1. The aim is three times the rate of c50e703. Three alternating runs on a quiet machine gave:

| requests a second | c50e703 | 54245f5 |
| --- | --- | --- |
| mostly reads | 39,858; 39,858; 42,515 | 43,585; 48,428; 43,585 |
| their p50, ms | 0.49 | 1.41 |
| mostly writes | 12,597; 11,810; 13,122 | 10,800; 11,337; 8,265 |

**The method.** A throwaway build logged every long turn, slow sync and long wait, and the load generator every slow request. Those were matched by time, and with samples from `perf`.
Switches in shared memory turned each change off, in random order, for 8 to 12 windows of 0.3 or 0.5 s. Timings are from otherwise idle VMs with 32 AMD EPYC cores, a fresh one for each series. The data fits in memory, and there is no TLS.

**The roofline.** In a closed loop, with the first two fixes below, the fleet does 120,000 to 160,000 of the reading mix and 41,000 to 64,000 of the other. The limit is one loop, whose profile is flat.
The load generator is not: at 100,000 a second it sent under 0.1% of its requests 3 ms late.

## Three causes

**The largest tenant waited for its slices (bug 16.40).** It got 0.1 ms in every three turns of the loop, and a busy host's turns take up to 1 ms. At 24,000 of the writing mix, that was behind 90% of the slow requests.
The simulation missed it because its turns take a microsecond.

| option | verdict |
| --- | --- |
| longer slices | A quiet tenant would wait longer beside every flood |
| credit for the time that has passed | A flood's uncharged work would earn it more, without end |
| **slack that the neighbours' work earns,** in one pool | A quiet neighbour earns little, and many floods share what there is |

At first a tenant could earn slack for itself. That gave a flood 40% more, and took its neighbour's write p99 from 2.7 to 3.2 ms.
Now it can't, and one that has had to rest takes slack only for the time by which that rest was too long.

**Warming the cache after a rewrite held the loop for up to 36 ms (bug 16.41).** Sixteen tasks shared an allowance of 0.5 ms, but each renewed it for the next as it went to rest. A key was also charged a fraction of its cost.

**The loop waited for desks to wake (bug 16.42).** A desk spun at its door for 20 us, and then slept. A busy turn is far longer, so after each the loop handed its doors to sleepers, and could not go on until they had woken and visited.
Now both sides poll (`os/polling.h`). An [earlier trial](confirmed-reads.md#where-the-time-went) of 100 us was too short to show this. Only the benchmark tests it.

## What each change gains

| change | measured by | without | with |
| --- | --- | --- | --- |
| slack, with the next row | p99 at 24,000 of the writing mix, ms; one run | 2,459 | 11.8 |
| | p99 at 60,000 of the reading mix | 1,612 | 7.9 |
| one allowance for chores | the longest turn in those runs, ms | 58; 16 | 8; 7 |
| polling at doors | p50 at 80,000 of the reading mix, ms, with the windows' quartiles | 2.6 (1.8 to 2.9) | 1.1 (1.0 to 2.0) |
| | at 27,000 of the writing mix | 2.5 (2.1 to 3.2) | 1.9 (1.7 to 2.6) |
| polling for events and commits | the reading mix | 1.7 (1.3 to 2.4) | 1.1 (1.0 to 2.0) |
| | the writing mix | 3.0 (2.2 to 3.3) | 1.9 (1.7 to 2.6) |
| | a lone `SET`, us | 730 (730 to 760) | 610 (600 to 640) |
| | `GET`s of 4 KB in `wide`, thousands a second | 52 (43 to 56) | 72 (66 to 79) |
| reusing a thread's last freed blocks | p50 at 75,000 of the reading mix | 2.2 (2.1 to 2.5) | 1.9 (1.8 to 2.0) |
| | the writing mix | 1.9 (1.5 to 2.1) | 1.9 (1.7 to 2.6) |
| a desk keeps reads that come behind a write | the reading mix's share that goes to the loop. No gain in latency showed | 18% | 13% |
| two desks for each host on 8 shared cores, not four | `GET`s in `wide`, thousands a second | 202 (201 to 209) | 266 (248 to 305) |

The runs with slack also reused freed blocks, and opened desks sooner. Waits of over 3 ms for a slice fell in them from 24,591 to 7, and from 17,655 to 342.
The last row had its desks fixed by hand. The rule that was made of it closes desks that queue for cores, and has not shown that gain.

**Polling costs processor time.** A busy host's loop and desks each show a whole core. While a long wait counted for 16 short ones, a host with 2,000 requests a second used 0.65 of a core, not 0.41, and gained nothing.
It now counts for 64. That has not been timed by itself, and the table is from before it.

## What failed

| tried | result |
| --- | --- |
| answer peers and the log early in a turn, before the desks' new requests | Better in one series, and worse in another |
| open desks at 4,000 commands a second, not 10,000 | Nothing clear: a burst opens them anyway |
| always, or never, fill the log's segments with zeros | p99 of 10.3 and 9.6 ms, against 9.6 and 11.0 |
| huge pages for the heap, or never giving pages back | 8 to 19% in a closed loop, in one run each. Runs without them differed as much, and both keep memory |
| a desk asks for its next confirmation before it writes the last one's answers; rarer heartbeats; a short scheduler slice for the loop | No `GET`s gained, on a disturbed machine |

The first suspects were the disk and the large values. Neither came first.

## Where it stands

c50e703 against these changes, in three alternating pairs. **During the first pair the machine was unwell:** c50e703 sustained 1,097 of the reading mix, and the other three searches found no rate at all. The table has the other two pairs.
In both, stalls also cut short the search of c50e703 for the reading mix, so compare that with the 40,000 above.

| | c50e703 | now |
| --- | --- | --- |
| mostly reads, a second | 17,715; 22,675 | 119,574; 99,645 |
| mostly writes | 9,720; 13,997 | 23,620; 18,896 |
| `wide`: `GET`s, thousands a second | 379; 315 | 217; 183 |
| `GET`s of 4 KB | 203; 173 | 78; 31 |
| `SCAN`s, pipeline 16 | 260; 217 | 349; 254 |
| the geometric mean of its reads | 489; 396 | 305; 267 |
| a lone `SET`, us | 553; 743 | 610; 578 |
| `flood`: the quiet tenant's write p99, ms | 2.5; 3.5 | 3.8; 3.8 |
| the same, alone | 1.3; 1.6 | 1.8; 2.1 |
| its read p99 beside the flood | 1.4; 1.4 | 2.0; 2.0 |

So the reading mix is at 2.5 to 3 times, and **the writing mix misses,** at under 2. At 27,000 a second, 62 to 89% of its slow requests met a sync of over 3 ms.
The three hosts share one disk, which then takes about 270 MB, 3,500 flushes and 600 discards a second. A disk for each host is the next thing to measure, and then shards.

**Bug 12.19 stays.** The reads of `wide` gained nothing clear. Its three hosts share 8 cores, where a thread that polls takes a core from another. After these runs, a hold on opening desks was found to delay even a host's first for 2 s.
That is mended, and may be behind the 31. A pipelined `SCAN` takes 12 us of the loop, so it needs desks that can scan.

A loop that is busy only with following earns nobody slack, so there a tenant can still get under its quarter.

## A quiet host, against version 0.3

`cores-quiet`, at 2,000 requests a second, with the versions in turn. The VM's own host was busier in each pair than in the last.

| each run | c50e703 | 5731603 |
| --- | --- | --- |
| CPU (ms a second) | 304, 408, 479 | 411, 438, 567 |
| the same, idle | 13.8, 21.0, 28.0 | 15.0, 15.2, 23.3 |
| write p99 (ms) | 65, 2.2, 7.2 | 1.4, 1.6, 4.1 |
| read p99 (ms) | 0.66, 0.69, 2.74 | 0.71, 0.75, 2.15 |
| memory (MiB) | 14.8, 14.5, 14.5 | 16.5, 16.5, 16.7 |

Each pair has the newer version dearer, by 7 to 35%. It ran second, so the drift counts against it. It also confirms its reads, so these runs don't show what polling costs by itself.
