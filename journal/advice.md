# Steering with the pool's advice

## The problem

Version 0.1 needed a pool of four to five times the load when batch jobs rewrote a third of the fleet at once. [No rule that sees only one
slice's history can do better](mass-bursts.md) within 2% waste. A catch-up took 0.57 of an interval on any pool, a cut interval asked for 31
times the load, and a pool that closed by day needed many times its night's load.

## The designs

- **A booking calendar.** Each slice names a window, and a worker names a time in it. It takes twice the messages, and lets workers plan.
- **A first advised rule.** A worker's reply sets the fraction, from its savings and the size of the crowd. An idle one calls work forward.
- **A second advised rule,** which starts from that one, and is "shipped" below. [Waves](waves.md) has what changed in it afterwards.

"Try a booking calendar and a first advised rule in the simulator" (c35da07) has the first two, and the next commit removes them.
Each figure is the worst of seeds 501 to 510, on the fleet of [the manual](../docs/scheduler.md#figures). Tuning used seeds 1 to 10. All but
the shipped rule ran with the admission and retries of 0.1; the shipped rule gains from today's. An empty cell was not run.

| | aim | RocksDB's rule | version 0.1 | calendar | first advised rule | shipped |
| --- | --- | --- | --- | --- | --- | --- |
| smallest pool, a new fleet | 1.05 | 2.82 | 1.61 | 1.19 | 1.03 | 1.00 |
| smallest pool, switched on with ages spread | 1.15 | 1.02 | 1.02 | 1.03 | 1.02 | 1.00 |
| smallest pool, all restart overdue, for lateness 0.6 | 1.72 | 1.74 | 1.80 | 1.82 | 1.77 | 1.70 |
| smallest pool, two waves | 1.65 | 1.56 | 3.94 | 1.85 | 1.88 | 1.70 |
| waste % on that pool, two waves | 2 | 5.52 | 0.54 | 1.94 | 1.94 | 1.65 |
| smallest pool, two waves that the pool does | 1.5 | 2.20 | 2.38 | 2.40 | 2.36 | 1.28 |
| smallest pool, five waves | 2 | 1.49 | 4.76 | 2.04 | 2.48 | 2.52 |
| waste % on that pool, five waves | 2 | 6.77 | 0.76 | 2.54 | 2.00 | 1.69 |
| smallest pool, weekly jobs on the same tenants | 1.3 | 1.13 | 2.54 | 1.50 | 1.40 | 1.29 |
| smallest pool, closed 10 hours a day | 1.85 | 2.98 | 22.58 |  |  | 1.77 |
| time to catch up, all overdue, on a pool of 4x | 0.3 | 0.28 | 0.57 | 0.31 | 0.34 | 0.30 |
| time to catch up, all overdue, on a pool of 10x | 0.15 | 0.25 | 0.57 | 0.12 | 0.17 | 0.13 |
| lateness beyond EDF, a tenth of the hosts overdue | 0.05 | 0.20 | 0.52 | 0.14 | 0.14 | 0.07 |
| lateness beyond EDF, pool paused for 0.3 | 0.05 | 0.32 | 0.40 |  |  | 0.03 |
| twelve more during the catch-up: peak | 2.1 | 5.07 | 11.99 | 1.85 | 2.26 | 1.99 |
| peak under daily jobs | 1.15 | 1.11 | 1.66 | 1.98 | 1.18 | 1.20 |
| peak, a third cloned from six templates | 1.2 | 3.01 | 4.36 | 1.10 | 1.43 | 1.16 |
| peak eight intervals after one wave | 1.15 | 1.06 | 1.04 | 1.82 | 1.45 | 1.04 |
| peak, interval x 0.7 | 2 | 7.66 | 31.54 |  |  | 2.17 |

The calendar is flatter with clones and repeated outages, and needs no smaller a pool within 2% waste. It lost.

## What changed from the first advised rule, and why

- **One fraction across a wave.** With a tight pool, only the moment at which it becomes full matters, so a fraction that starts high
  and falls wastes the budget. A crowd now gets up to 0.3 at once, and may overdraw.
- **A way home.** The first rule flattened a herd only as fast as its budget allowed. Workers now say when bursts have stopped, and advance
  the cost of that for their largest crowd. With a fixed advance, a wave on the whole fleet still peaked at 2.6 five intervals later.
- **Two replies must agree.** A tenth of the workers lying then wastes 2.2%. A cap on the fraction was dropped on paper: it would have to be 0.25.
- **Slices keep the state that they had.** The advised fraction goes where a drifting slice's savings were, so neither an upgrade nor
  going back moves any trigger by more than a tenth of its gap.
- **The fraction stays 0.6.** At 0.4 the fleet was still converging in its seventh interval, which added about 0.3% to every waste.

## Repeated waves: the pool or the waste

A wave on a share `w`, on a pool `P`, with a lateness of `L`, wastes at least `(w - P L)^2 / (2 (P - 1 + w))`. Five waves within 2% leave 0.03
for each, so `w` = 0.37 needs about 1.95 from a perfect rule. On seeds 1 to 5:

| budget; debt at which the limit would reach 0 | five waves: pool | waste on it | two waves: pool |
| --- | --- | --- | --- |
| 1.6%; 0.07 | 1.99 | 2.07% | 1.61 |
| 1.6%; 0.06 | 2.00 | 2.04% | 1.61 |
| 1.4%; 0.08 | 2.12 | 2.00% | 1.60 |

The rule first landed with 1.5% and 0.05, and with an older test moved to a later window, where it passed. In the window as it had been, which holds
four waves' cost in five intervals, it wasted 2.3%. That was the wrong way round, since the waste is a promise. The test is back, and a worker
in debt earns 0.8 of its budget, which gives 1.97%. The price is the pool for five waves, which rose from 2.24 (at 1.89% waste) to 2.52, about the first rule's.
The aims for two waves, five waves and daily jobs were not reached.

## Calling work forward

On seed 1, with two slices called for each idle reply:

| idle means | catch-up on 4x | on 10x | peak on 2x | a tenth of the hosts overdue, beyond EDF |
| --- | --- | --- | --- | --- |
| under 40% of offers find it full, and under two jobs wait | 0.329 | 0.150 | 1.81 | 0.107 |
| under 60%, and under two wait | 0.293 | 0.133 | 1.94 | 0.075 |
| **under 60%, and none waits** | 0.289 | 0.129 | 1.93 | 0.071 |
| under 80%, and none waits | 0.276 | 0.115 | 2.01 | 0.059 |

The last row is nearest to EDF for a part of the fleet, and passes the pool for the whole of it. Calling four or eight gained nothing.
No such rule gets within 0.05: a tenth of the fleet on what a 2x pool has to spare takes 0.09 at best, against EDF's 0.05, and 30% take 0.23 against 0.15.
EDF does it by making tenants late that had no outage. That was not built.

## Outages in a catch-up

The first rule planned afresh at each return, so a host in a crash loop could put slices off for an interval. The tests of that stayed as they were.

| after the second outage | peak through twelve |
| --- | --- |
| the mirror goes on from where it was | 2.46. A small database can't tell how long it was away. |
| the window stands still, and what is left is spread over it | 2.88 |
| the same, put off by three times each outage | 2.43 |
| **the end is put off by up to five times the time between starts** | 1.88 |

## A cut interval

Oldest first, at 0.9 times the load, replaced the herd. But steering to the new phases then peaked at 3.3. A converged slice's new gap follows from
its old phase, so any one fraction folds part of the fleet onto another part. Sending each slice all the way, in one of six cycles, gives 2.17,
where the fleet's average is 1.43. More cycles would come nearer to 2, and take longer to converge.

## Office hours

The scheduler runs on a clock that goes as fast as the pool. Its edges are local times, so the night of a clock change has its usual work in an hour
more or less. When the clocks go back, every deadline is an hour earlier by local time. Holding only those that then fell in closed hours would leave
a lump at closing time all winter, so every slice moves. Closing 40 minutes early needed a pool of 1.77 on seeds 6 to 10, and 25 minutes 1.79.

## Real processes

The first three drills ran 8,000 slices at an interval of 36 s, on a machine with over two runnable threads for each core. Jobs of 16 KiB took up to 20 s, the
catch-up took over an interval, and nothing agreed with the simulator. With a quarter of the slices and an interval of 64 s, on the same busy
machine, [they did](../docs/simulator.md#checking-it-against-real-processes), but for peaks, which are noisy with so few slices.
