# Where the time goes

The main job is to serve a skewed fleet's reads and writes while keeping every purge deadline. This page times it at the size of Harbor's fleet: 1,200 hosts, 300 workers and 24,000 databases.

## The questions

These were written before any machine was started.

| | the question | why one machine leaves it open |
| --- | --- | --- |
| a | In each phase, how far is the fleet from its hardware's limit, and is the time spent busy, in a tail or waiting? | 1,200 hosts on 32 cores would measure only the shortage of cores |
| b | At what rate does it break, what gives way first, and are deadlines kept meanwhile? | The hottest tenant's share grows with the fleet's rate, which one machine can't offer |
| c | With [the three loops](large-fleets.md) ended, do all databases serve within 20 s of a power loss, with clients waiting and without? | A throttled etcd with 150 hosts only resembles it |
| d | Is `status` right, how long does it take, and how long do 2,000 creations? | Their cost is a handshake for each node |

The fewest machines that give each host a core are 150 of eight cores. With three for etcd and 24 for clients, that is 177, for about a quarter of an hour.
