# Uneven machines

With [1,200 hosts](where-the-time-goes.md) on noisy virtual machines, a quarter of the databases were always a copy short, and 130 were handed over each second (27.31).
The aim was under 3%, with handovers that die down, while a host that is really slow is still left within 5 s.

`NoisyFleet` in `host_test` shows the same with simulated hosts. In spells of 2 to 20 s, a host's network or disk takes up to 50 to 250 ms: a fifth of the hosts for 35 to 63% of the time, and the others for up to 25%.

## The options

| option | outcome |
| --- | --- |
| Primaries judge each follower against the other: 40 ms behind, and four times | Measured, and not built. Over windows of 3 s, both of its primaries found a host slow for 6.5% of the time, and 30 of 40 hosts within 4 minutes. That is 18% short before any probation. A noisy host really is behind, whoever times it. Nor can primaries see a host that only leads, or has been replaced |
| Places for a hundredth of the hosts | Not built. Noise would hold them all, so 3% would always be short, and a rack with a real fault would stay |
| Longer probation alone | Not built alone. It keeps the same tenth aside for longer |
| **A host must stand out from the fleet's last 5 minutes** | Chosen, with a probation that grows |

The first guess was that a host's own past misled it. That was so for [hosts that stayed](bugs/29.121-a-slow-past-was-an-excuse.md), but here the verdicts were true. What was missing was the knowledge that they were common.

## How it works

A host that limps reports its drag under one key of the catalog, which keeps only the worst, and lets each fade over 5 minutes. Once over a tenth of the hosts are there, stepping aside takes three times the least of their drags.
Those that had just stepped aside for less come back within 5 s. A report is stored only if it is a quarter more than the one that it replaces, so 1,200 hosts write it under five times a second.

- **A zone's fault is no noise.** If three quarters of the worst are in one zone, that zone is left out.
- **Watching fed the noise.** A host with a doubtful link asked four peers every 15 ms, and one with a late loop had five hosts compute for a tenth of the time. In an uneven fleet it now asks every 150 ms, and computes only if it is late by half of the bar.
- **Its peers' noise is no recovery.** A steadily slow host came back whenever two of its peers had a quarter of its drag for 5 s. They must now have as much.
- **A host that keeps relapsing is replaced** at its fourth bout, if each comes within a minute. One that is only waiting out its probation yields its place to one that is slow now.

## The figures

Simulated, after the first minute of noise. One run each, but eight seeds for the two small fleets "after".

| | a copy short: before | after | handovers: before | after |
| --- | --- | --- | --- | --- |
| 100 hosts, 30 minutes | 27.0% | 0% | 877 | 0 |
| 40 hosts, 4 minutes | 26.6% | 0% | 49 | 0 |
| 42 hosts in three zones, 3 minutes | 48.7% | 0% | 79 | 0 |
| 100 hosts, 6 minutes, delays with a long tail up to 1 s | | 1.1%; 3.4% with a bar of twice | | 12; 33 |
| the same in three zones, with stopped processes too | | 1.4%; 3.0% | | 16; 28 |

With 40 real hosts and 120 databases on one busy machine, and hosts stopped by signals in the same pattern for 2 minutes, one run each:

| | a copy short after the first 20 s | times that a host stepped aside | write p99 |
| --- | --- | --- | --- |
| before | 26 to 35 | 36 | 195 ms |
| after | 0 | 6, all in the first 20 s | 188 ms |

## What it costs, and what is left

- **It does not cure the tail.** Writes still wait for noisy hosts, as they did. Only a commit that needs two copies of three would change that.
- In an uneven fleet, a fault under three times the noise is waited for. Before, it competed with the noise for a place: at the end of each of the three runs above, a disk that took 0.7 s was still in sync 5 s later.
- A fault near the bar comes and goes with it. Among 200 noisy hosts, a disk that took 0.3 s was left, taken back within a minute, and left for good once it had lasted 5 minutes. That was one run, and no test keeps it.
- When noise begins, up to a tenth of the hosts step aside until enough have reported: 2 to 12% of the databases are short over the first minute.
- Under 8 hosts, or before format 7, there is no such bar.
