# Where the time goes, in 0.7

This repeats [the run of 3df18ca1](where-the-time-goes.md), with the same plan: 1,200 hosts, 300 workers and 24,000 databases.

## The questions

These were written before any machine was started.

| | the question | why one machine leaves it open |
| --- | --- | --- |
| a | Do all databases serve within 20 s of a power loss, under 30,000 retrying connections? No commit that was kept has shown it (17.61) | 1,200 hosts on 32 cores would measure only the shortage of cores |
| b | On machines of uneven speed, do handovers die down, and does p99 at 120,000 requests a second fall from 400 ms to 50 (27.31)? | The simulation's noise is our own guess at such machines |
| c | Do 24,000 creations take 20 s, and `status` 2? | Their cost grows with the number of nodes |
| d | What is waited for once those are out of the way? | |

The fewest machines that give each host a core are again 177 of eight cores, for about a quarter of an hour. Four small ones first check the scripts, for a few minutes.
