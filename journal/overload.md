# Overload

## The problem
A host that is offered too much stops reading sockets. That slows a client that waits for its answers. But a client that serves a crowd goes on sending, its queue grows without end, and soon every answer is too late.

## Who may be refused
Refusing whatever has waited would break every bulk load. So the hard part is to tell the two kinds apart, from the socket alone. `tenancy/backlog.cc` asks for all of these:

| evidence | what it rules out |
| --- | --- |
| at a dozen different moments, the socket was emptied and the input ended with a command | deep pipelines, and `redis-cli --pipe`, which writes blocks |
| its backlog grew four times in a row, 0.1 s apart, or passed all room for it; and it is 0.5 s behind | a fixed window of requests; one stall |
| four of the host's connections are falling behind | one loader that fires commands without waiting |
| its tenant has 256 KiB waiting, or uses a twentieth of a core | a light load on a starved machine |

After that, a command that has waited 0.1 s is refused as it is parsed, so it can't have run, and replies keep their order. No controller is needed: a batch holds 0.1 s of arrivals, so at three times capacity it takes 0.3 s.
Nor are tenants ranked. They take turns already, so only those over an equal share fall behind. The rule is the same on a host that forwards.

| other option | why not |
| --- | --- |
| refuse on the primary, by its queue | It sees one batch of each connection. The queue is in the sockets |
| the kernel's time stamps | Once its buffer is full, the queue is in the client |
| an option for each database | The default would still collapse |

## Figures
`make bench BENCH="peak-overload peak-jump"`, old and new alternately, three runs each. The machine's load was about 90 on 32 cores, so a loop got 0.6 to 0.85 of a core. The data fitted in memory, and there was no TLS.
Capacity is what clients get with pipelines of 256: 310,000 to 410,000 a second, of `GET` and `SET` with 200 bytes.

| | before | now |
| --- | --- | --- |
| 20 skewed tenants at three times capacity: answered within 1 s, over capacity | 0.39, 0.51, 0.51 | 0.82, 0.65, 0.67 |
| their p99 (s) | 29, 25, 22 | 2.7, 7.7, 5.4 |
| the p99 of refusals (s) | | 4.2, 5.4, 5.9 |
| one tenant jumps to 500,000 a second: its answers within 1 s (thousands a second) | 17, 36, 35 | 121, 95, 94 |
| its neighbours' p99, over what it was (20 to 39 ms, mostly the machine's) | 0.8, 1.8, 1.7 | 1.7, 1.6, 1.2 |
| 4 tenants' scripts of 0.1 ms at three times capacity: answered within 1 s (one run each, by a script) | 0.17 | 1.13, and every refusal within 1 s |

**The target of 0.9 is missed for the smallest commands** (bug 16.76). One takes the loop about 2 µs, and two are refused for each that is served, so a refusal could cost 0.1 µs at most.
It costs about 0.6 µs here. Half of the loop's time is in the kernel, receiving a packet for each request. And the heaviest tenant's turns don't suffice even to refuse all that it sends, so its refusals come late.
Refusing at the [desks](../docs/cores.md), on other cores, would cure both. It is not built, and reads that desks answer are not refused at all. Kvrocks was not run beside the jump.

## What failed
- At first the evidence began anew whenever a connection caught up, and had to be complete before it filled its room. For one tenant on 200 connections, most filled it first, and 0.17 was answered in time.
- A desk cuts input where its buffer ends, which looked like `--pipe`. A fifth of the connections were then never recognized.
- Under TLS a full read comes out shorter, and ends with a record, and redis-py's records end with a command. So a deep pipeline looked like a trickle, and one of 32 got errors.
  A read now counts only if it is under half of what was asked for, and none of 160 did. The simulation has no TLS, so no test holds this.
