# Restarting a host: the bottlenecks in turn

## 1. A restart spent most of its time waiting

These figures are from otherwise idle 32-vCPU VMs, a fresh one for each comparison.

A restarted primary waited 300 ms for a primary to attach, though the record named itself. Then it waited
until 900 ms after its start, in case an earlier primary had a lease.

The first idea was to skip the second wait once every in-sync replica had answered the fence. That is
unsafe: an election can drop a frozen primary from the in-sync set while its lease runs, and the winner
can then restart. It has to be every *holder*, with its disk intact, since an empty one may be a new
machine under an old name. `neap host remove` now waits out a lease before it strikes a holder off.

| 1,000 replicas on each of three hosts | until all serve |
| --- | --- |
| before; one run, on a busy machine | 0.97 s |
| neither wait; one run | 0.79 s |
| and descriptors grown early ([write-latency.md](write-latency.md)), and four password checks at once, not two | 0.49 to 0.83 s |

RocksDB took 2.1 to 2.8 s, so the target of six times faster is missed. What remains was not profiled.

## 2. What remained: a timeline

Three hosts with 1,000 replicas each, at 533bd65, on eight cores of a busy machine with the data on tmpfs. Each loop's CPU time was
read every 20 ms, and matched with the hosts' logs and with `perf`.

| ms | what |
| --- | --- |
| 0 to 40 | `neap up` asks etcd who was removed, and starts the hosts |
| 40 to 125 | each lists its files, reads 1,000 checkpoints, and replays its log |
| 125 to 165 | each lists its records, dials its peers, and polls |
| 170 to 335 | etcd swaps 1,000 records, for 0.5 s of its CPU. Clients begin to log in |
| 335 to 460 | second polls, attaching, first commits, and the rest of the logins |

I expected etcd to be the limit, but swaps were [batched already](etcd-client.md), and from 170 ms on the three loops were never
idle. They used 1.0 to 1.3 s of CPU between them. So the aim became to take work off the loops.

## 3. First design: nobody polls an election

- A request with no primary asked two hosts for one, after 1 ms, 2 ms and so on up to 50, and each answer carried the whole record.
  It now waits for its own replica to lead or be attached, for up to 250 ms. Not so while the link to the primary is new: a host
  that has just started would sit out that wait for nothing.
- A backup that heard of a new epoch polled the winner at once, and a losing candidate polled again after 50, 100 and 200 ms.
  They now wait 300 and 500 ms. That is the cost: if the better candidate dies too, the next notices up to 500 ms later.
- A new primary woke ten times in its first second to look for an heir, even if it was the preferred one.
- The records are fetched while the disk is read, and the files are listed while the log is replayed. That left no slack for a peer
  that starts a moment later, whose refusal cost 300 ms, so a host now redials when a new peer calls it.
- A login's one round of PBKDF2 is one HMAC, on a context that is kept.

## 4. Second design: raise the epoch first

A restarted primary polled, swapped, and polled again as the fence. The first poll only keeps it from deposing a live primary, and
there is none if the record names itself. So it swaps at once, while its peers are still starting, and keeps that epoch until a
poll allows it to lead. Until then it does not vote as led, so others can stand against it as before. The rule for leading is
unchanged. If a backup's log turns out to be later, the swap was wasted.

| seven restarts each, in turn, on the busy machine | until all have answered, s | the loops' CPU, s |
| --- | --- | --- |
| 533bd65 | 0.50 (0.47 to 0.65) | 1.05 |
| first design | 0.45 (0.37 to 0.49) | 0.99 |
| both | 0.43 (0.41 to 0.59) | 0.86 |

Both were kept, though the second shows above the noise only in CPU time. Reading small checkpoints 32 to a thread's job, not one,
then took six restarts on the disk from 0.39 s (0.32 to 0.42) to 0.37 (0.31 to 0.40).

Huge pages for the allocator made it slower: 0.47 s against 0.43.

Resuming the old epoch with no swap was not built. A primary may have sent entries that its own disk lost, and a backup's old disk
may bring them back later. Two different entries would then share a position. Numbering each start would cure that, but it changes
what a position is, and hosts of the first release would refuse such entries.

## 5. Where it stands

On an idle 32-vCPU VM with a disk, four runs of `idle` each, in turn:

| | 533bd65 | d33ebcb |
| --- | --- | --- |
| `neap up` returns, s | 0.21 | 0.16 (0.14 to 0.17) |
| every family has answered, s | 0.53 (0.51 to 0.56) | 0.43 (0.37 to 0.52) |
| the same clients with nothing restarted, s | 0.19 (0.18 to 0.23) | 0.21 (0.21 to 0.26) |
| times faster than RocksDB | 3.9 (3.87 to 4.02) | 5.2 (5.08 to 5.99) |
| an idle host's CPU, ms a second | 2.1 (1.6 to 2.7) | 3.3 (3.1 to 3.6) |

Six times would be 0.37 s, which is what starting the processes and the clients' round take together, with no election at all.
That round is 5,000 connections and 14,000 round trips, and costs the clients more CPU (0.57 s) than the hosts (0.43 s). Of a
loop's share, about 37% is `send`, 25% accepting and closing sockets, and no function of ours is over 3%.
RocksDB's side has no connections to make. The benchmark was left as it is.

The idle CPU is mostly heartbeats' wake-ups, and four readings of each commit on the busy machine overlapped: 1.8 to 4.0 against 2.6 to 3.8.

## 6. What it did to failovers

On the busy machine, with the data on tmpfs. The longest write pause of each run:

| | 533bd65 | now |
| --- | --- | --- |
| `freeze-3000`, s | 1.69, 3.16 | 1.79, 1.91, 1.94, 1.83, 1.91 |
| `restart-3000`, ms | 76, 129, 88, 119, 124 | 171, 164, 89, 110, 151, 128 |

A rolling restart may have got a little slower. Before the exception for a new link it was 191, 255, 121, 202 and 101. Alternating the
builds in one cluster, the pauses followed the machine's load more than the build: 46 to 189 ms for 533bd65, and 90 to 218 now.
