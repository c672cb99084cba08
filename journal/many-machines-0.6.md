# Version 0.6 on many machines

## The questions

These were written before any machine was started.

| | the question | why one machine leaves it open | the fewest machines that answer it |
| --- | --- | --- | --- |
| a | Do the five promises hold for this version at an interval of 20 minutes, through a power loss and a lost zone? | Killing a process drops no unsynced write. The log, the folders and the scheduler have all changed since [the last such run](many-machines.md#c-the-promises), which also had too few slices to judge the peaks | 24,000 databases took 50 cores then. So 12 of four cores in four zones, three for etcd, and one for clients |
| b | What does `harbor` give when each host has its own disk and cores? | Three hosts on one machine share a disk, and each sync waits for the others' | three for hosts, and one each for clients and for the workers and etcd |

The first whole run of b had each host's loop at 100% and most of its cores idle. That leaves open where the loop's time goes, and whether shards help. So the same machines repeat it twice: with a profile, and with four shards.
