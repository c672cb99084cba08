# Costs that grew with the fleet

## Logins
With 150 hosts on six cores, 20,000 logins from 50 connections cost etcd the CPU-seconds below. Each row is one run, on a busy machine.

| | right password | wrong name | wrong password |
| --- | --- | --- | --- |
| 27fa33d | 26.1 | 25.5 | 23.4 |
| ask the primary on a repeat; one host batches its group's other reads | 0.4 | 6.5 | 14.1 |
| that host also keeps its answers while etcd's revision stands | 0.4 | 5.2 | 13.5 |
| **and only a name that has logged in here is taken to its primary** | 0.7 | 4.9 | 5.0 |

The first guess was that keys cost what was left, and it was wrong. Wrong passwords made every host dial every primary, and a host
checked its start in etcd whenever it was dialled. It now does that only when it is asked to back a primary.

What remains is 40 calls a second for as long as a flood lasts, whatever its rate, and a few direct reads by each host. That run lasted
30 s, against 10 to 15 before, since each failed login now waits two rounds.

Remembering for a while that a name is unknown would cost etcd nothing, and was rejected: a client that is told that its password is
wrong does not try again, and the database may have been created a moment ago.

## The list of nodes
Looking nodes up only when they are needed would be linear too. But forwarding with etcd down, and rebuilding a lost catalog, both rest on
every host knowing every address. So a host keeps the list on its disk, and one key says whether it still holds. That key is random and
not a counter, so that 1,200 hosts can register at once without retrying. If the list did change while most hosts were down, each of them
lists it again, as before.

## Noticing a loss
The controller can't ping faster: that is what once [got it replaced](handshake-storms.md). Replicas' links notice within a second, but
say nothing of a worker or of a host with no replicas. So hosts watch each other in a ring, ordered by hash so that a zone is not
watched by itself. A shorter timeout for commands was rejected, since a busy host would then be shown as down. A command gives up
early only on a node that has not greeted it and that its lookouts have lost too.
