# Checks of late writes, of etcd's start, and of changed tests

A model that had written none of the code read the path of a write, and then tried each suspicion on real processes. [One rule for late writes](late-writes.md#writes-that-seemed-young) has the bugs and their fixes.
This page has the method, every result, and what was not tried. The machine was overloaded two or three times over throughout.

## The method

A client sends a write, and closes when that is just over 0.5 s old. A newer value is then written on another connection, and gets `OK`. The newer value must stay.

Four hosts ran as processes, and were paused with `SIGSTOP`. A preloaded library made a host's clocks stand still, and slowed its syncs. Proxies put hosts about 3 ms apart.
For the last build the library also blanked the kernel's date of a socket's input, which a real pause of a machine would not advance.

- **Shapes.** One pause strikes 26 clients at once: pipelines, `MULTI`, scripts, large values, new connections, resets, and writes behind `AUTH`, `WAIT` or `INFO`.
- **Scenes** put two faults at chosen points of one request's path.
- **Random pauses** of all hosts overlap, under 60 clients that give up. Live clients beside them count their errors.
- **The other side:** `nc`, clients that send and close, and bulk loads must all still be served.

The scripts are not in the repository.

## Results

"Before" is bba654b7, and "after" is 5a75978f.

| check | before | after |
| --- | --- | --- |
| One pause of 0.7 to 3 s, clocks running, every shape | held | held, over TLS |
| A pause of 0.6 or 0.7 s, clocks still | nearly every shape lost, at any host | held |
| 3 s, clocks still, and no link beforehand | nearly every shape lost, except at the primary | held |
| 3 s, clocks still, and another command ahead of the write | lost, also with a fast clock or two shards | held, also with a fast clock |
| The forwarder and then the primary are paused for 0.3 s each | 3 of 3 lost | held |
| A reply comes before the close | 6 of 6 lost | held |
| The newer write is done before the old one arrives, which then waits for `--max-ops` | 3 of 3 lost | held |
| The farewell of TLS, with the socket left open | lost in 5 of 6 pauses | held |
| Two shards, and only the main loop is held | 2 of 2 lost | held |
| Random pauses | 18 of 1,025 lost | none of 1,485 |
| The same with three partitions, 3 ms, and syncs of 20 ms | 1 of 2,785 | none of 3,828 |
| Clients that only stop sending, also through pauses of 0.12 s and steps of one clock | no error | no error |
| 2,000 clients that time out and reconnect, through five pauses, 3 ms apart | not run | no value fell, and the rate recovered |

The merged build, which also reads links ahead of tenants (29.60), held the scenes, the shapes and 1,202 writes under random pauses.
The three checks of [25.1](bugs/25.1-late-writes-made-each-other-late.md) held after the fix: 3,843 writes a second after a failover, from 3,840. `reads_by_lease` held on the third of the fix's six builds, and was not tried before the fix.

With three partitions, live clients got eight errors in one run of three after the fix, and one in one run of two before it. All but one were `outcome unknown`. The run with eight had no control beside it, and the two that had one had none.

## What the fixes got wrong at first

| build | finding |
| --- | --- |
| first | When one peer's wall clock stepped by 0.3 s, other hosts refused 59 of 361 runs of `nc`, and a third of bulk writes |
| first | On one machine, a link under 1.5 s old was not asked for its clock, so none was |
| first to third | An earlier reply still hid the close, if 150 KB of unread input followed the write |
| second | The write lay in epoll's line behind 9,000 busy sockets, on a host that was stopped for 25 ms of every 28. It was lost in 3 of 3 |
| third | A reply and the finding of a standstill fell in the same microsecond, and `<` took the reply for the later |

The last showed in about one pause of ten, and never with a trace in the code. It was caught by rounding the host's clock to 20 us, which makes such ties common. That is worth trying on any logic that compares two readings.

## The last two

5a75978f still lost these. Both held on 2680d5ef, as did the scenes, the shapes, the 2,000 clients, the clients that only stop sending, and 1,437 writes under random pauses. The checks of 25.1 were not repeated on it.

- **Two machines stand still together, with their clocks (29.140).** If one was the primary and the other answered it first, the write seemed young: 2 of 2. With every near clock awaited, 3 of 3 held. So did three machines of four, and two with the others 70 ms away.
- **A new connection at a starved host (29.141)** waits in line twice, to be accepted and to be read. Only the second was measured, and a later command refreshed the kernel's date. That lost 1 of 4, and then none of 8.

If every machine stands still with its clocks, the write is lost (2 of 2), and no program can tell. [Closed connections](../docs/tenants.md#closed-connections) states that bound.

## Not tried

The crowd of sockets with two shards, since that host refused one tenant's 4,000 connections. Pops, a forwarder of 0.5, a pause that drops packets, delay between a client and its host, and a write at a desk that is known to be open.

## How etcd's members start

The fix of [27.30](bugs/27.30-members-that-started-in-turn.md) only delays a start that has been announced, which [the rule](etcd-old-folders.md) allows.
In 18 random rounds with three or five members, one folder had gone back, and a minority was behind. The only members with the last change were killed or paused 0.1 to 1.2 s after they started, and some members opened their data slowly.
No change was lost, and all members came up. The case of [23.60](bugs/23.60-an-old-member-votes.md) held too.

## Second readings

The [changed tests](tests-changed-for-0.6.md) of the archive, of etcd's set-up, of its frozen members and of hoarding tenants were read, and not run. All are as strict, with one reservation.
The hoarding tenant's first `OOM` may now take 65 s, where it had 5. No page promises the 5 s, and a simulated test holds the promised wait to 3 s, but that test uses no connection.
