# Three loops in a large fleet

[The first run with 1,200 hosts](many-machines.md#bugs) failed in three ways. In each, a slow answer bought more TLS handshakes, which made answers slower.
The simulation missed them because a handshake cost nothing there, and the client of etcd did not run in it at all. A test can now give a machine a cost for each handshake, and that client runs against simulated members.

## What changed

Each figure is from the named test, with only that fix taken out and put back.

| bug | the loop | the fix | without; with | test |
| --- | --- | --- | --- | --- |
| 17.60 | A command dialled 256 nodes at once. Its own handshakes made them seem slow, so it dialled six lookouts for each, and the calls' time ran out | One dial for every four turns of its loop, and a call's time starts after that. It asks the nearest lookout that answers | 1 of 150 hosts found up; all | `FleetSize.ACommandThatIsSlowToShakeHandsFindsEveryHostUp` |
| 17.61 | A call that timed out dropped its connection | While the other machine takes the packets, the connection is kept for 8 s, and treated as if it were being dialled | 2,657 dials by 40 hosts in 20 s, for ever; about 140 | `HandshakeStorm.DiesDown` |
| 17.64 | A call to etcd that took 400 ms had every member dialled | No limit is less than four times the slowest recent answer. A member that is heard on another line is not checked | 3,409 dials and 29.7 s; 706 and 24.7 s | `SlowEtcd.LateAnswersBuyNoHandshakes` |
| 17.64 | Followers gave up on a primary that was only waiting for etcd, and then handed the database back | After a restart or a creation they give it 10 s, if they can reach it and no client waits | 134 elections for 100 databases; 100 | `ManyDatabasesTest.ARestartElectsEachOnceThoughEtcdIsSlow` |
| 27.32 | A lookup that etcd was late with made its host search the fleet, which calls every host. A late answer to a refresh was dropped, so etcd could even be given up for lost | No search for 10 s after a late answer, and a refresh takes its late answer | 12,429 connections for 196 logins; none | `InAFleetOf1500.NobodySearchesWhileTheCatalogIsOnlySlow` |
| 17.63 | Not a loop: `host list` counted the hosts in the cluster's file, and `db create` only those that had registered | It waits up to 10 s while too few have | refused; created | `FirstStart.CreatingWaitsForHostsToRegister` |

The fix of 27.32 came after [the run at size](where-the-time-goes.md). It [did not end the storm](#who-dials-in-the-storm).
While etcd is slow, a host also adds a further sender only for 64 more waiting operations. A prototype of that saved a quarter of the requests. It has no test of its own. 17.62 had been fixed as [21.50](bugs/21.50-a-creation-looked-like-a-loss.md).

**The cost.** While etcd is slow, a frozen member is given up after as much as 8 s. Five quick answers, or 10 s with none, bring that back to under a second.
After a restart, an idle database whose preferred primary has lost etcd waits 10 s. If a slow etcd is lost together with the controller, first logins can be refused for 10 s.

## Options that lost

| option | why not |
| --- | --- |
| Ask lookouts only if the TCP connection has not opened | A frozen host's kernel opens it, so `status` would wait 2 s for each |
| 16 calls at once | Right for one speed of machine, and a silent zone would take seconds. Pacing by turns follows the machine |
| Keep every silent connection for 8 s | One that died without a word would cost 8 s, where it costs one call. Its lost packets tell the two apart |
| Go on sending over a silent connection | Calls would have an unknown outcome where they were surely not made, and would pile up on a slow peer. So it is sent only a message that every node refuses at once |
| Stretch the verdict on a member by the answers to its checks | Everyone checks at once, so those are slow for their handshakes: 1.85 s to give up on a frozen member. The limit is now fixed as the checks begin |
| Remember a slow answer at its full length | After a busy spell a frozen member took 1.7 s. It now counts as 2 s at most |
| Repeat a failed read of the host's start, and keep the epoch | Followers count such a host as leading, so one that has lost etcd would keep them waiting |

## What a restart needs

With 24,000 databases on 12 hosts of one machine, a restart took 4.1 s, with one swap and 1.1 ms of etcd's processor time for each.

[At 1,200 hosts](where-the-time-goes.md), `status` is now right. A restart with no clients asks etcd 3.4 times for each database, where it asked 9.3, and ends 23 s after etcd answers.

## What is left

With 30,000 connections retrying, that fleet fell into a storm and stayed there. [Its cause](#who-dials-in-the-storm) was none of these, but they still dial more when things are slow.

| | |
| --- | --- |
| A link that is silent for a second is closed, and dialled again | That is how a failover is noticed, and the sessions on it end with it. With half of the time in stalls of 1.5 s, 150 simulated hosts still made 3,347 dials in 20 s. To keep the connection, both ends must agree that the sessions have ended |
| A lookup that takes 1.5 s searches the fleet, if the controller is slow too (27.32) | That is 19 scouts, and each calls 63 hosts. It fits the 11 to 17 dials for each tenant. It now stops at a host's first late answer from etcd. Until then, slow can't be told from lost |
| A call that times out while packets are being lost still drops its connection | Overloaded tunnels lose packets. The simulation's connections lose none when they are slow |

Two costs still grow with the square of the fleet. Neither is a small change.

- **A first start's watches.** Every node follows every node's record. At 1,200 hosts the start took 26 s, once.
- **A host whose folders have changed lists the whole catalog.** A record names its former holders too, and is not filed under them. Listing only a host's own records would miss those, and purges would then claim too much.

## Who dials in the storm

The question, written before any machine was started: does the storm of 17.61 appear with 240 hosts on 160 cores and 6,000 connections, and if so, which code dials, and why?
One machine can't give each of so many hosts even half a core. The program is built with a counter at each place that dials.

The second question: with 240 hosts it died down by itself. Does it last with 480, and does the program with the fixes come back on the same machines?

Each host had 20 databases, 25 connections and 100 requests a second, as at full size. After the power loss, etcd started 12 s late, and 12 hosts shared three cores.
With 240 hosts all came back in 70 s, or in 32 s with eight cores for every 12: a host soon has a connection to every other. **With 480 it lasted.** Each column is one run, on the same 47 machines.

| 480 hosts | before | with the fixes |
| --- | --- | --- |
| machines whose hosts had all come back | none of 40 in 85 s | half in 38 s, and all in 76 s |
| requests that succeeded, after 40 s; 85 s | 6%; 23% | 97%; all |
| dials a second | 9,000 to 11,000, to the end | 3,600 for 10 s, and 300 after 50 s |
| evictions | 11,700 | 2,700 |
| the traffic's own keys | not read back | all read back, and no answer was wrong |
| with no fault: dials for each tenant, as the clients first connect | 5.1 | 1.3 |

**A client that is refused goes on to the next host, and each such login cost six handshakes.** In a large fleet that host has no connection to the database's members. A second of the storm had 1,950 logins and 11,000 dials:

| dials | who, and why |
| --- | --- |
| 1,200 | A link to the primary. Only these are needed |
| 2,400 | Links to the other two members. The router's second try went to them, even if the first had failed only because its link was not up yet |
| 4,300 | Second connections to all three, to ask for the record, because etcd or the primary was late |
| 2,500 | Links that were dialled again, having been closed before they came up. Who closed them was not traced |
| none | Searches of the fleet. They made about half of the dials in the first 10 s, since nothing had yet shown that etcd was slow |

The handshakes made primaries late, `SENTINEL` gave up after 1.5 s, and the client went on. Links that fell silent, the first suspect, were 20 a second.

| bug | the fix | dials without; with | test in `FirstVisits` |
| --- | --- | --- | --- |
| 27.90 | The router gives a new link to the primary 100 ms | 3; 1 | `OneDialsOnlyThePrimary` |
| 27.90 | A host that has opened 12 links in 5 s [dials no other member](../src/host/finding/hedges.h), unless etcd is silent. It asks for records over a link that is up, and a login takes etcd's late answer | 239 for 40 logins; under 80 | `SlowPrimaries...`, `PrimariesThatCannotBeReached...` |
| 27.91 | Etcd counts as slow for 10 s after a login was refused because the host was starting. One that is known to be slow gets 10 s before it is given up, in any fleet of over 64 nodes | 65 to 70; under 10 | `AHostThatHasJustReached...`, `ACatalogThatIsKnownToBeSlow...` |

**The cost.** A host with a crowd of first logins hears of a failover from etcd, which it asks every 500 ms, and not from a member. A host that has just started searches for no name for 10 s, if it refused a login meanwhile.
A ration of 16 such dials, and then one a second, was written first. Counting fresh links needs no state of its own.

**Still open.** It has not been run with 1,200 hosts. The last 3% of requests took another 35 s to recover, and uneven machines then still handed over 110 databases a second (27.31).
