# Storms of handshakes

The simulation has no CPU, and a cluster on loopback has no TLS. So all of this appeared only on separate
one-core machines, each running five hosts and a worker. A mutual TLS handshake costs about 3.9 ms of CPU
over both ends on these machines. No answer was wrong at any point; the cluster only failed to
come back.

## 1. Timeouts that dial again (10 machines)

Twenty seconds after the last random fault had ended, 14 of 48 hosts still did not answer. After a power
loss on every machine it was 44 of 48, with 19 of 980 databases serving, and every machine at 100% CPU,
65% of it in user space, with about 2,000 sockets in TIME_WAIT.

The first guess was the controller, whose log showed 448 moves. That was a real fault: it had been on the
wrong side of a partition, and took the hosts that it had yet to hear from again for dead. It now
replaces replicas early only if a survivor says that it is stranded. But the storm also came with no
moves at all.

The cause was that each timeout dropped its connection. A link got 1 s and a poll 500 ms, handshake
included. Once handshakes took longer than that, none ever paid off, and each failure bought another.

- A new connection now gets 8 s, however soon its callers give up.
- Polls go over the links, which halves the connections that a restart needs.
- A turn of the loop takes four steps of handshakes at most, so that heartbeats get through.

Serving went from 19 to 861 of 980, and then fell back to 626.

## 2. A connection for each due slice (10 machines)

One worker had 1,091 connections. Every due slice asked by itself, and a connection carries one job. A
host now dials a worker one connection at a time, has 32 jobs of each kind in the pool at most, and stops
sending inputs along with its offers while it is being refused. 974 of 980 databases served 25 s after
the last machine returned, and all at the next look.

## 3. Two handshakes for each ask (250 machines)

With 12 workers a host soon had a connection to each. With 300, a worker picked at random is almost
always a new one, so an ask cost two handshakes, which is more than its 170 KB job. A catch-up asks at
1.75 times the average, and while machines are still returning many asks fail and are retried. One
machine was opening 175 connections a second. Workers that answered `status` fell from 237 to 83 of 300
in two minutes, and the overdue bytes hardly moved.

| option | why not, or why |
| --- | --- |
| give each host a fixed few workers | a large host could not use the whole pool, and the simulator's results would no longer apply |
| many jobs on one connection | still 360,000 pairs of hosts and workers, and one job's bytes would hold up another's |
| resume TLS sessions | makes a handshake cheaper, but does not bound how many there are |
| **ration handshakes** | one a second for a host; past that it picks among the workers that it is connected to |

Only the last was built. With 1 GiB slices a host asks once in several minutes, so it always gets the
workers that it picked, as the simulator assumes. The fleet then came back, but the last database served
152 s after the last machine, against an aim of 60. Section 5 has the cause.

## 4. A controller that was always new (250 machines)

Every `status` found exactly one host that did not answer, each time a different one, in order of name. It
was the controller. A new one shook hands with 1,200 hosts in a few seconds, missed two pings, and was
replaced by the next in line; the logs show 72 takeovers. Nothing was hurt but that host's own tenants, until
three machines were destroyed: a controller's count of how long a host has been away starts when it takes
office, so none lasted long enough to replace them. It now pings four times more slowly and asks 16 hosts at a
time, and the patience with it grows with the fleet, to 37 s at this size.

## 5. Every host asked every host (250 machines, found on 50)

The first guess at those 152 s was that handshakes were simply too dear, and that certificates were their cost.
Commit ea33770 had members use a TLS 1.3 pre-shared key. Over 2,000 handshakes on loopback, three times:

| | ms of CPU, both ends |
| --- | --- |
| certificates | 4.24, 4.13, 4.40 |
| a pre-shared key | 3.59, 3.47, 4.16 |

The profile had 85% in the key exchange. OpenSSL on these machines is configured to prefer P-384, which takes
0.63 ms where X25519 takes 0.03. That is an administrator's choice, and Neap does not override it. The key was reverted:
it was a second way to prove membership, for a seventh of the cost.

Arithmetic should have come first. A host has at most 24 peers, so its links cost a fraction of a CPU-second. On 50
machines, one machine was opening 660 connections a second just after etcd returned, and held 1,900. A host
that has no replica of a database looks the name up in etcd, and if that failed or took a second, it asked every
other host. A failure also made it skip etcd for 2 s, so each host searched the fleet at the very moment that etcd came back.
The cost grows with the square of the fleet.

| option | why not, or why |
| --- | --- |
| ration the search's dials | with etcd really down, a first login among 1,200 hosts would take 20 s for as long as it lasted |
| search only once the watch on etcd is lost | that takes 15 s in a small cluster too |
| **give etcd 10 ms for each node past the 64th** | a small cluster searches at once, as before |

The same return then peaked at 220 dials a second, and about 1,100 connections. It was not yet enough. With etcd
sharing three of those one-core machines, 4,800 clients logged in at once. Every lookup was late, and the hosts took
that for silence. In one run the clients gave up after a minute, and in another they got in after 30 to 45 s. A lookup now goes on
after its login has been refused, and its late answer counts. They all got in within 13 s.

On 250 machines, with this and the next fix, the 152 s became at most 17, and the catch-up's retries fell from 1,663,450 to 34,826.
The scheduler [changed too](slow-returns.md). Throughput for a host fell by 21% from 10 machines to 50 in the run whose logins
took 30 to 45 s, and by 14% after the fix.

## 6. Handshakes that etcd finished too late (50 machines)

That fleet had at first not started at all. Four minutes on, each etcd member had two thirds of a core, 2,400 sockets in
CLOSE_WAIT, and a log of connections rejected with EOF. Each call gave a new connection 1 s and then dialled the next member,
so etcd only ever shook hands with nodes that had left. This is storm 1 again, in the one client that had not been mended.
A dial now outlasts its callers, and a node has one at a time to each member. All 300 nodes were up in seconds, three times of three.

## What they share

Each was a retry whose cost fell on the resource that was short. A timeout may give up on an answer, but it
must not throw away work that the next try has to repeat.
