# Ending the waiting

[With 1,200 hosts](where-the-time-goes.md) the machines mostly waited for etcd, or for one command's handshakes. A restart took 63 s, creating 24,000 databases 84 s, and `status` 11 s.
This page has what was changed, as measured on one machine and in a model. None of its figures is from 1,200 hosts.

## All of it together

150 real hosts, 38 workers and three members, with TLS, on a quiet 32-core machine. The start is 7666e2e8, and the two were run in turn.

| | before | after |
| --- | --- | --- |
| 3,000 databases, three runs: creating them, s | 4.3 to 4.8 | 2.6 to 2.8 |
| its requests to etcd, for each | 1.9 to 3.3 | 0.6 to 0.8 |
| `status`, s; its dials | 0.9 to 1.2; 188 | 0.3; 13 |
| a restart, while etcd may run for 15% of the time, s | 8.0 to 9.0 | **7.9 to 8.5** |
| its requests, for each | 1.41 to 1.57 | 1.20 to 1.23 |
| 24,000 databases, one run: creating them, s; etcd's processor time | 23.8; 207 | 13.1; 97 |
| its requests, for each; the command's dials | 3.7; 188 | 0.35; 47 |
| `status`, s | 2.0 | 1.4 |
| a restart, s; its requests | 10.4; 8,687 | 8.9; 4,856 |

The throttled restart met its aim of 1.3 requests, and **missed that of 5 s**: its time did not change. In a trace on a busier machine, etcd's first answer came after 4.5 s of 10.9.

## Etcd's start

A member keeps one minute of history, and takes a snapshot every 1,000 entries. It compacts once a minute, so it has one to two minutes' worth.
These are one member's processor seconds until it answers, for 24,000 records with three copies each. Each is three kills, on a machine whose load was near 90.

| versions of each record; entries between snapshots | after 9,000 entries |
| --- | --- |
| five; 10,000 | 3.6 to 4.4 |
| two; 10,000 | 2.5 to 2.9 |
| two; 1,000 | 1.9 to 2.2 |
| the same, keeping one file of the log and not five | 1.8 to 2.3, so that was left alone |

After 5,000 entries the snapshots gained nothing, and with one version a start took 1.2. On quieter cores the first row answered in 2.5 to 3.0 s by the clock, and the third in 1.6 to 1.9. **So the aim of under a second was missed.** What is left is the index of 96,000 keys.

Quiet watches are told of the revision every 5 s, so a short history costs them nothing. Twelve hosts sat through 200 s of another database's changes and their compactions, and then a restart of all members. None listed anything again.
The start rule reads its list of members from a snapshot far more often now: `test_members_take_snapshots_often_and_keep_their_ids_through_a_power_loss`.

**The cost.** A host that is frozen for over a minute may list its records again, and a member that is 6,000 entries behind may be sent a snapshot.

## A restart's requests

A trace of every request showed that a third were reads of the host's own start. The rest were about five handshakes, two listings, two watches and a dozen single reads for each host, and one batch of swaps.

`ARestartAsksEtcdLittleButToElectEach` counts calls before batching, for 100 databases. The other columns are from [a model](ending-the-waiting-model.patch) of a power loss, on three seeds.
It has 130 simulated hosts, with 20 databases and 25 retrying clients each. Etcd is one queue, as slow as it would be for 1,200. Its costs were chosen to fit the run at size, so trust the order of the rows over their seconds, which count from etcd's first answer.

| each adds to the row above | calls | all serve, s | all clients are in, s | requests | dials |
| --- | --- | --- | --- | --- | --- |
| before | 453 | 26 to 32 | 25 to 29 | 6,100 to 6,500 | 10,900 to 14,400 |
| A candidate appoints its own start in its swap, as a handover does, so no read need vet it | 353 | 17 to 19 | 19 to 21 | 3,300 to 4,200 | 9,100 to 9,900 |
| A follower wonders whether it has been started again once in 5 s, and not at each attachment | 156 | 17 | 20 | 3,300 to 3,400 | 9,300 to 9,400 |
| A starting host looks up no name until it has the directory. Until it has its records it looks up one at a time, if etcd is slow | | 13 | 15 to 16 | 3,400 to 3,800 | 6,200 to 7,300 |
| No refresh of a route goes through a relay while etcd is slow. This has no test of its own | | 13 | 15 to 16 | 3,100 to 3,300 | 6,200 to 7,100 |

With no clients the model takes 11 s. A worker also reads its three keys of the directory in one request.

**The cost.** A host that has not reached etcd since it started refuses a login for another host's database after 1 s, where it could take 0.2. A second start of a host may be noticed 5 s later, but never by a host that is about to lead.

| not kept | why |
| --- | --- |
| [Hold lookups for 2 s, and then make them all](ending-the-waiting-held-lookups.patch) | 15 s in the model, and a lone login waits too |
| Refuse every lookup until the host has its records | A host that is far from etcd would refuse a lone login for seconds |
| Start a watch at the next revision, and not one early | Not tried. In a restart the revision has moved on by then, so etcd must catch the watch up either way |

## Surveys

A command dials the root of the number of nodes, and those [deputies](../src/admin/deputies.h) ask the rest. That is 38 handshakes for the command at 1,500 nodes, and about 40 for each deputy, which keeps its connections for half a minute.
A deputy keeps no answer. After any failure, or 350 ms with no greeting, the command asks the node itself. So "down" means what it did. There are no deputies with up to 128 nodes, before format 7, or if the command has not read the format from etcd.

| not built | why |
| --- | --- |
| The controller answers from a summary | Its answers would be old, `status` and `doctor` would each need a second form, and it has no connections to workers |
| The controller passes the questions on | One host with tenants would carry 72,000 reports |

**The cost.** In a large fleet, a node that only the operator's machine can't reach is reported as up. A clock's offset is measured over two hops.

**What stands in the way.** With 24,000 databases `status` computes for 1.2 s, of which no part is over a fifth, and waits for 0.7 s, most likely for etcd's listing. The listing now runs beside the first questions.
`top`, `usage`, `rewrites` and the forecasts still dial every host for their own questions.

## Creating (16.170)

A host batches its swaps, but 256 creations at a time, spread over 1,200 hosts, gave each one at a time. Now all are placed first, and added one primary after another, up to 32 for each.
The command then asks each host one question about all of its new databases, through deputies. Whatever does not serve within 3 s of the last that did is awaited singly, as before. Each placement also used to go through every node.

A test found that the controller took a half-filled fleet for an uneven one, and moved the new databases. Each creation now puts off its balancing by 20 ms, up to 10 s. Repair does not wait.

**What stands in the way.** Each database still takes three swaps. In a profile of a member, the JSON gateway took 38% of the time, and applying the entries 12%.

A first start was not changed: every node still hears of every other's registration.

## Tests that were replaced

| test | why |
| --- | --- |
| `BusyHeirs.ReplayWithoutWaitingForTurnsOfTheirLoops` | A busy simulated loop takes its events in random order, so the time has a long tail. Over 60 seeds the mean was 0.03 s before these changes and after, and the longest 0.09 and 0.12, which was the limit. The mean of its ten seeds must now be under 0.06 |
| `DepartedClients.APrimaryThatLackedItsFollowersPopsNothingForThem` | The followers returned while the client's close was still on its way. It failed on 2 of 100 seeds at 7666e2e8. They now return 50 ms later, and 300 seeds pass |
| `FleetSize.ACommandThatIsSlowToShakeHandsFindsEveryHostUp` | It counted on a survey dialling every host. It now calls them all itself, and `ASurveyDialsOnlyAFewHosts` has the survey |
