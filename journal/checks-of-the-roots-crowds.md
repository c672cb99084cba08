# Checks of the roots: crowds, slow links and slow disks

Loopback and a handful of clients hid bug 25.1. So the fixes for late writes, for one replica and for one machine's clock were tested under crowds, by a model that had not written them.
It read each change for ways to break it, and tried those on real processes.

## What was found

| bug | how it showed | in 0.5 | state |
| --- | --- | --- | --- |
| 26.70 | At the upgrade, an old copy of an only replica's folder served, and was copied to the second host | It refused that folder | Fixed |
| 26.73 | That fix covered the 8 logs that 0.5 had noted. Of 40 databases, 32 served old values | Likewise | Fixed |
| 26.71 | A client gave up after 0.1 or 0.3 s and wrote again. Its first write waited on for 0.75 s, and undid the second | It held, 12 times of 12 | Fixed |
| 26.72 | Beside a host that is 0.15 s away, a script waits for that host's late writes of other keys: 63 a second, and at worst 0.31 s | 126, and 0.02 s | A cost of the rule |

All four came with the fixes, and no release had them. The first three were predicted from the code before they were run. No random fault found anything.

## The simulated crowds

`tests/host/crowds_test.cc` has 2,000 forwarded clients on one counter, or 2,000 producers and 200 workers on one list, with hosts 3 ms apart. Each runs with no stall and through five kinds.
On 0.5's code 9 of the 12 fail. A pause of 0.7 s takes 2,000 increments a second down to 288, and with no fault 70 acknowledged jobs reach nobody. With the fixes all 12 pass, unchanged.

The first version had 1,000 producers. It failed on its rate, but lost no job, since no push grew 4 s old in so short a run.

## Crowds on real processes

Four hosts reach each other through proxies that add 1 ms each way, or about 3 ms for a round trip. The *mix* is 1,551 clients, most of them on the host that has no replica.
They use counters, lists, sorted sets, a stream, scripts, `MULTI`, `WATCH` and `FLUSHDB`. Some close only their sending side, and 100 give up after 0.8 s, close and write again.

Every reply is recorded. Each count must be given once and in order, each job taken once, the accounts must add up, and no write be undone. The rate must be back 2 to 9 s after each fault.
The machine was shared, at a load of 35 to 105 on 32 cores, so the rates compare only roughly. The scripts were made for this check, and are not in the project.

| program | clients and faults | operations | result |
| --- | --- | --- | --- |
| unfixed | the mix; a pause, a move | 21,917 | **283 a second before any fault. 51 jobs lost** |
| one replica gone | 121 of the mix; `db set --replicas` beside kills, pauses, emptied disks and moves | 26,854 | held |
| late writes, first version | the mix; a pause, a failover, a move, a slow script, slow disks, a slow link | 278,242 | 4,200 a second. **One entry lost**: see below |
| | the mix, with syncs of 20 ms; 11 faults, with kills, one-way delays, quotas and a purge | 503,818 | held |
| | 5,500 on counters and one list; four stalls | 509,592 | held, at 9,000 a second |
| | 183 of the mix; a rolling upgrade from 0.5 | 53,185 | held, but few clients were on the new hosts |
| | 1,500 on a rate limit; 1,400 on a lock and a key with a life; 1,000 scripts that use the time; 1,200 that declare no key; 120 with values of 300 KB. Each through a pause and a failover | 262,564 | all five held |
| | 1,200 on one list, before `upgrade --finish` | 57,822 | held. Pushes took 0.4 to 0.5 s |
| | 1,880 on locks and a list, with hosts 17 ms apart | 97,464 | held |
| with 26.71 fixed | the mix, giving up after 0.3 s; six faults | 246,717 | **19 clients had a write undone.** The check could not tell how old the late one was |
| | 540, giving up after 0.56 s; eight faults. The check now bounds that age | 118,572 | held |
| | the same, after 0.3 s | 118,758 | 73 undone, none by a write that was shown to be over 0.55 s old |
| unfixed | the same, after 0.3 s | 69,579 | **Stalled from the first pause until the failover.** None undone |
| with 26.71 fixed | 100 that give up; 0.5 and 0.6 side by side | 77,757 | held, but a restarted host got no clients. They now reconnect at random |
| unfixed, by mistake | 233 of the mix; a rolling upgrade | 76,581 | held |
| | the mix; nine faults, most in pairs | 103,691 | **30 to 450 a second from the first pause on. 89 jobs reached nobody** |
| all fixes, 56bcfb77 | the same | 384,889 | 3,200 to 4,300 a second after each. **74 jobs reached nobody**: see below |
| | 233 of the mix; a rolling upgrade from 0.5, with faults in each mixed state | 80,407 | held |

"Held" allows a job to go with a pop whose connection was cut: that is [a stated limit](limits-with-no-fix.md#a-pop-whose-reply-is-not-read).

**Jobs still go with `outcome unknown`.** In the first run that is marked, two reads of a stream with `NOACK` got it while a primary was frozen, most likely its own clients'. A replaced primary recovers only pops from lists.
In the second, a database of two replicas lost its primary while every sync took 1.2 s, and requests ran out of their 4 s. 80 pops got that reply, and 78 were cut off by kills.
The replies are true, and [the manual](../docs/tenants.md#errors) names both cases. A queue that must lose nothing needs `BLMOVE`, or a stream without `NOACK`.

## Aimed scenes

| scene | result |
| --- | --- |
| A short timeout, and a write that waits for the clocks | 26.71. It holds with the fix |
| The same with a slow `MULTI` | It failed in the first version, and on unfixed code too, and twice more after the fix. But the block often took under 0.5 s. With one of 1.3 s the fix holds, 12 of 12 |
| A slow script writes a key that it has not declared | Held, in the 12 tries of 50 in which the client closed first |
| `cat commands \| nc -N`, with syncs of up to 0.6 s | No write was refused |
| Workers close, and jobs are pushed 2 or 30 ms later | None was taken at 3 ms between hosts. At 11 ms and after 2 ms, 6 and 10 of 72 were, and 4 on unfixed code. The close had not yet reached the primary. A first run at 3 ms failed by an error in the script |
| Bursts into two streams, with 90 consumers in three groups, through moves | Each of 4,863 deliveries came once, within 0.09 s |
| Twelve only replicas are copied through eight kills, and then a disk is emptied | Whole |
| A rolling upgrade of only replicas, under writes | No loss. The longest gap was 1.5 s |

**Wrong guesses.** A late write waits for the last one of its key, so writes that each need the clocks might have paid their round trips in turn. They don't: the runs on locks and rate limits recovered at once.
A bulk load through a slow host might have held every key, and it slowed nobody. A killed client's waiting pop might have taken a job, but there is no `CLIENT KILL`.

## Clocks

Locks of 1 to 5 s were judged by the true time. One machine's clock stepped by 3 s or 2 h, or stood still, while another machine was killed, stopped or paused. Each cluster first grew from one machine, under that load.

| program | hosts on each machine | seed | ended early | served late |
| --- | --- | --- | --- | --- |
| unfixed | 1, 3 | 1 | **8, by up to 1.7 s** | 27 |
| | 1, 2, 1 | 1 | 0 | 3, by up to 2.4 s |
| fixed | 1, 3 | 1 | 0 | 0 |
| | 1, 3 | 2 | 0 | 5, by up to 2.2 s |
| | 1, 2 | 1 | 0 | 0 |
| | 2, 2 | 4 | 0 | 0 |
| | 1, 2, 1 | 1 | 0 | 1, by 1.6 s |
| | 1, 2, 1 | 3 | 0 | 6, by up to 2.5 s |

With the fix, each late one began while only two machines were heard, and one clock was 3 s fast or had just been put right. That is [the promise's limit](../docs/promises.md#writes-and-reads) for a life that starts while nothing decides.

## The tests that changed

Each removed or changed test was compared with its replacement. The owners were told of each loss.

| change | verdict | what was lost |
| --- | --- | --- |
| No database has one replica | As strict, but for three things | Eight tests of a folder that is put together read it through `accept-loss`, so none showed that it counts as sound. The simulation excused a trial that had only raised a database's replicas. Both were then mended. Bug 6.4's case was ported, and not run |
| One machine or several | As strict on wrong answers. A last machine refuses more, by design | A start with a fast clock while a worker is heard; a fast neighbour that nothing outvotes; the result of a purge of a database that is away |
| Late writes | As strict, or stricter | Nothing. But a simulated reset now takes no time if input is unread, which is kinder than a real link |

`TheAdviceComesDownToTheLoadAsRewritesCutTheSlices` had lost its start at four times the load. `EvenFromFourTimesTheLoad` has it again, with a smaller database, whose slices are not cut ahead.

## Not tried

Clients that are far from their host, a real power loss, hosts of 0.3 or 0.4 under crowds, and Celery or RQ themselves.
