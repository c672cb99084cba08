# Four storms of handshakes

The simulation has no CPU, and a cluster on loopback has no TLS. So all of this appeared only on separate
one-core machines, each running five hosts and a worker. A mutual TLS handshake costs about 3.9 ms of CPU
over both ends on the development machine. No answer was wrong at any point; the cluster only failed to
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
workers that it picked, as the simulator assumes. [The drill](../docs/drill.md) has the result.

## 4. A controller that was always new (250 machines)

Every `status` found exactly one host that did not answer, each time a different one, in order of name. It
was the controller. A new one shook hands with 1,200 hosts in a few seconds, missed two pings, and was
replaced by the next in line; the logs show 72 takeovers. Nothing was hurt but that host's own tenants, until
three machines were destroyed: a controller's count of how long a host has been away starts when it takes
office, so none lasted long enough to replace them. It now pings four times more slowly and asks 16 hosts at a
time, and the patience with it grows with the fleet, to 37 s at this size.

## What they share

Each was a retry whose cost fell on the resource that was short. A timeout may give up on an answer, but it
must not throw away work that the next try has to repeat.
