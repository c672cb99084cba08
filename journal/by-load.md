# Placement by load

## The problem
The controller counted replicas, bytes and primaries. So two tenants that filled one host's loop stayed there, beside idle hosts (bug 13.7).
A round of balancing also cost databases times hosts, and a split leaves both halves on the same hosts.

## What is measured
Writes are bound by a host's loop, so load is the loop's processor time. Each host samples it every 2 s, and keeps seven samples.
It is **hot** if six of them are at 0.6 cores or more. Its time is shared out among tenants in proportion to what their turns were charged.
A tenant gets at most 8 times its charge. Otherwise a host that is busy as a follower would blame its own small tenants.

| how the controller learns of it | cost at 1,200 hosts | |
| --- | --- | --- |
| in the usage reports | none | They are 10 minutes apart in a large fleet |
| it polls every host every 3 s | 400 calls a second, for ever | Not built |
| in the catalog | a write for each change | Not built |
| **a hot host calls it, and it asks that host's peers and 12 others** | nothing while no host is hot | Chosen |

Processor time misses a host that is starved by other programs, or has a quota under 0.6 cores. Time spent in turns would catch those. But then every host of a starved machine would look hot, and no move would help.

## The rule
`control/relief.cc` has it. A handover comes first, then a move to a host with no replica, then a split.

- The target must be under 0.6, and end at least 0.1 cooler than the hot host was.
- Other tenants' work of 0.1 must stay behind. Without that, a lone hot tenant would carry its heat from host to host.
- A copy waits until the heat has lasted as long as the copy will take.
- A full host hides demand: four tenants that each want a core show a quarter each. So there, each large one gets a host to itself at once. Going by the figures alone would take a second window.
- No database moves for load twice in 5 minutes.

A handover makes the counts of primaries uneven, and balancing by counts would hand it straight back. Remembering what moved would fail under a new controller.
So before counts move any primary, the controller asks its host. A busy one goes only where the load then stays under 0.3, or ends 0.1 under that of the host that it leaves. Idle databases even out the counts.

`ReliefTest.ANoisyFleetSettles` has 300 databases on 30 hosts, four of them overloaded, and each demand swings by half in every sample. In an hour it makes 65 moves, for load and counts together.
34 come in the first 80 s, and no primary goes back to a host that it left for load. I had expected none after the first minutes. But a host whose mean is close to 0.6 counts as hot only by chance, some time later.
At first a hot host shed down to 0.4 and counts filled one up to 0.4, and three primaries went back. Now those are 0.45 and 0.3.

## A round of balancing
Each replica tried every host, and each search first added up all hosts' bytes. Now the map keeps the sums. In a large fleet a replica tries the peers of one other replica, and 8 more hosts.
The peers are the only hosts that a replica with 24 peers could be joined by anyway. All hosts are still tried for copies that could be further apart, and for repairs.

300,000 databases with log-normal sizes, in 3 zones, on a busy machine (`PlacementTest.ASettledFleetsRoundMovesNothingAndTakesUnderASecond`, with `NEAP_PLACEMENT_HOSTS=1200`):

| one run each | a round that finds nothing | replicas copied | bytes on a host, over the mean |
| --- | --- | --- | --- |
| 1,200 hosts, before | 5.2 s | 12,115 | 0.94 to 1.06 |
| **now** | 0.51 s | 12,293 | 0.94 to 1.05 |
| 120 hosts added, before | 7.2 s | 109,830 | 0.93 to 1.05 |
| **now** | 0.54 s | 103,940 | 0.94 to 1.05 |

The two changes were made together, so their shares are not known.

An index of hosts by load would be exact. It was passed over, since a replica's cost has two dimensions, and the emptiest hosts are mostly ruled out by zones and peers.

## Partitions
A database's partitions are examined whenever one of their records changes, ahead of the round. Handovers alone get stuck: a host leads two, their followers lead one each, and the host that leads none has no replica of them.
That host now gets a replica and the lead in one step. A chain of handovers would copy nothing, but each link gains nothing by itself, so counts could undo it.
