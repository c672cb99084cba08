# 21.61: a rebuild put back overruled hosts that had only been cut off

**Found by** a test of [20.12](20.12-a-rebuild-undid-an-accepted-loss.md)'s fix on real processes, by a model that had not written it.

A primary and its backup were cut off, and overruled. Then etcd was lost, every other host fell silent, and the two came back still running. A plain rebuild put their record back.

**Cause.** A running primary was taken to show that no override was given.

**Fix.** It now shows that only if at most one host is silent, since the survivor needs a second to confirm a write. Waiting always lost: one dead host would keep all of its databases from failing over.

**Cost.** With two hosts silent, more databases stay frozen until they return, or until `--accept-loss`.

**Test.** `OverruledHostsThatRunOn.AreRuledOutOnlyIfNoTwoHostsAreSilent`. The first tests had restarted every overruled host.

## They served before any rebuild, too

The two have heard from nobody but each other, so they can't tell an override from an outage of etcd, through which they must serve. That was taken to show that no fix is possible.
It shows only that the hosts can't be fixed. The command had taken silence for death, and its question spoke of past writes alone.

**Fix.** `db accept-loss` refuses while every in-sync replica is silent and none is known to have stopped. `catalog rebuild --accept-loss` had the same mistake. It can't know who is in sync, so it refuses while any two hosts may run.
The way on is the one that `upgrade --offline` has: the operator's word, on a terminal or by `--all-stopped`. An override also fails if the replicas have come into that state since they were shown.

| what shows that a host has stopped | verdict |
| --- | --- |
| a lease from etcd that has run out | Databases must serve with etcd down |
| a refused connection | A firewall refuses too |
| being able to listen on its address | Any machine can, if that is a name |
| **the same, for a loopback address** | Chosen. It spares local clusters the question |

**Cost.** A script that accepts a loss beside silent hosts on other machines needs the flag.

**What it rests on.** The word must be true. So must the one that is implied by starting a host under the name of a silent one: the command then hears the new start, and doesn't ask.

**Tests.** The other four of `OverruledHostsThatRunOn`, and `test_no_loss_is_accepted_while_the_replicas_in_sync_may_still_run`. The simulation gives an override only where it knows that to be safe.
