# Detail that left the manual

These passages stood in `docs/` at commit bba654b7. They are inner workings, rare corners, or figures of earlier builds, and a reader can use Neap without them.
[Shortening the manual](the-manual.md) says how they were chosen.

## Replication

After a restart or a creation, followers leave the election to the preferred primary for up to 10 s, if they can reach it and no client is waiting. It is probably queueing for etcd, and they would lengthen that queue.

A handover checks the heir's note in the swap itself, so the heir leads even if etcd dies just then.

A narrow link is slow only while it is loaded, and only its sender has the queue. So a host compares the heartbeats of its links that carry similar loads. If only one is slow, that is the peer's drag.

If all are, it is the host's own, provided that its peers could carry that load. To learn that, every 5 s it has one of them send another up to 2 MiB.

If its heartbeats or its commits take a second, it asks its heirs to depose it, and writes in flight may have an unknown outcome. With 16 KiB or more in flight, heartbeats must take 4 s.

If slow links have put the start of a life off by over 0.1 s, the reply waits for that start.

`TIME` allows for the same doubt, so its reply waits until the time that it tells has come. It then stands still rather than fall, unless a clock is set back, or was over a second fast.

A step while a host is stopped counts as if it had come right after that host's last entry, or after the last step that it saw, if any.

A batch or a reply of over 64 KiB goes in pieces, so that heartbeats and other databases' writes pass it, even on a narrow link.

A forwarder tells of a later close unasked, and the primary asks about all of its late writes in one call every 50 ms.

A host finds a database through etcd. If etcd is silent it asks the controller, and then searches the fleet, through one scout for each 64 hosts. In a fleet of more than 64 nodes, it does not search for 10 s after a late answer has shown that etcd is only slow, or after it has refused a login while it was starting.

A host that has opened 12 links in 5 s dials only a database's primary, and learns of a new one from etcd or over the connections that it has. It dials the other members if etcd is silent.

It calls a password wrong only on the word of etcd or the primary. Repeated failed logins are looked up through one host in 256, so a flood of them costs etcd a fixed amount.

Of two clocks that disagree, one that two others found fast counts less its error, until it is set or this host restarts. One that has fallen behind the time since boot is wrong. One that has run ahead of it may be right, since the time since boot may have stood still.

## How long etcd takes to start

| from the last start until a read is answered | median | worst |
| --- | --- | --- |
| one member, beside a quorum | 0.4 s | 1.1 s |
| all of three, or all of five | 1.5 s | 3.6 s |
| two of three, beside one that kept running | 3.6 s | 4.0 s |
| four of five | 3.8 s | 6.3 s |
| two of three, with the third away | never | |

Each is of seven or more restarts after `kill -9`, on one busy machine, with etcd 3.4.23 and an empty catalog. Plain etcd takes 0.2 to 0.6 s in each case.
A machine that is off, and so does not refuse the connection, adds a few seconds.

## Calls to a frozen member of etcd

If one member freezes, a call to it moves to another within a second, or in 0.1 s if it had been silent for half a second before. A host's watch moves within a second too, once a command waits for it; otherwise that takes 15 s.

## What a rebuild makes of each database

| what the hosts say | the database | the way out |
| --- | --- | --- |
| every in-sync replica in its newest record has that record | is put back | |
| some of those are silent, or have a folder that they can't read | stays **frozen** | bring them back and run it again, or add `--accept-loss` |
| its only record is from before it had data, and any host is silent | stays frozen, since it may have moved there | bring the hosts back |
| an in-sync host answers, and has no record of it | was dropped, has moved to a silent host, or has lost a disk. It stays frozen until every host has answered or been removed, and is then **set aside** | `neap db drop NAME --set-aside` erases it, and `--revive` puts it back |
| it was dropped while these hosts were away, and had been removed or overruled by `accept-loss` | stays frozen likewise, and is then set aside | the same |
| these hosts were overruled by accepting a loss, and it went on elsewhere | stays frozen likewise | bring back the hosts that it went on at |
| a replica that is not in sync is silent, and it has no primary or a second host is silent too; or an `accept-loss` was begun, and any host is | stays frozen, since a silent one may have been let lead | bring them back, or add `--accept-loss` |
| a newer database of that name has a record that proves the drop | is erased | |

## Which seeds of `targets` miss

Two figures here miss their aims: the waste of two waves on mixed intervals, and the lateness of a tenth of the hosts. On seeds 1300001 to 1300003, where one wave holds 38% of the bytes, so do the waste after one wave and the pool for two.
These are bugs 10.60 and 10.62 in the [known issues](../docs/known-issues.md#the-pools-load-is-higher-than-promised). The command marks them with `~`, and exits with 1 if one of them passes its recorded limit or another misses.
On seeds 10200001 to 10200005 it exits with 0. On the next five, one peak is 2.006, and it exits with 1.

## Open bugs of the scheduler

In these [known issues](../docs/known-issues.md#the-pools-load-is-higher-than-promised) Neap misses a bound that an ideal scheduler keeps. That has one queue for the whole fleet, and takes the same simulated run over at an outage or a wave.
The fleet has 500 databases unless a row says otherwise, and the pool is twice the load. `tests/e2e/test_schedule_limits.py` computes each row.

| bug | figure | aim | Neap | ideal | the worst seen in other runs |
| --- | --- | --- | --- | --- | --- |
| 7.13 | peak through twelve outages of 0.03 N in a catch-up | 2.1 | 3.28 | 2.05 | 4 to 6 if the pool is paused for half of each day; 7 through forty such outages |
| 7.14 | peak of a catch-up beside a wave's herd | 2.1 | 3.80 | 1.67 | 2.4 as steering begins; 3.0 in a fleet that was all due at once |
| 7.14 | peak if the interval grows in a new fleet's catch-up | 2.1 | 3.52 | 1.67 | about 4.5 |
| 10.60 | waste after a wave on 30% of 24,000 tenants, who hold 44% of the data | 4.6% | 6.9% | 4.55% | |
| 10.60 | waste through two waves on mixed intervals | 2% | 2.06% | 0.33% | 2.3% |
| 10.61 | lateness through five waves, with under 2% of waste | 0.05 | 0.071 | 0.05 | 0.1 |
| 10.62 | time for a tenth of the hosts to catch up | 0.10 | 0.135 | 0.043 | |
| 10.62 | the same for 30% of them | 0.28 | 0.313 | 0.199 | |

Bug 10.62 breaks no promise, since those allow 0.6 N.

## The scheduler on a given pool

The pool is twice the load unless a row says otherwise. Lateness and times are in intervals. The command prints further cases.

| | Neap | RocksDB's rule |
| --- | --- | --- |
| converged peak/average `*` | 1.01 | 1.01 |
| waste %, converged `*` | 0.0 | 0.1 |
| lateness, with no faults `*` | 0.006 | 0.016 |
| intervals to converge, all new | 1 | 6 |
| the same, all due at once | 3 | never |
| peak, a third of the fleet cloned from six templates (28 GB slices) | 1.15 | 3.01 |
| waste %, each family has a burst every 1.5 N | 1.8 | 12.7 |
| the same, with a tenth of the workers lying | 2.6 |  |
| waste %, five waves | 1.3 | 7.0 |
| waste %, two waves on tenants with three different intervals | 2.05 |  |
| peak from five to eight intervals after one wave (RocksDB's: in the eighth) | 1.15 | 1.06 |
| peak, all restart overdue `*` | 1.92 | 4.02 |
| lateness then `*` | 0.53 | 0.52 |
| the same on a pool of 4 times | 0.30 | 0.28 |
| peak, with a second power loss in the catch-up | 1.98 | 4.08 |
| peak, with twelve more | 1.91 | 5.07 |
| lateness after a power loss of 0.02 N | 0.03 | 0.24 |
| of 0.3 N | 0.35 | 0.34 |
| of 0.7 N | 0.55 | 0.43 |
| lateness beyond EDF, a tenth of the hosts overdue | 0.07 |  |
| retries as a dead pool returns: peak/average | 1.22 | 1.09 |

EDF is on a perfectly flat fleet. When part of the fleet is overdue it would make the other tenants late, which Neap does not:
the overdue part gets only what the pool has to spare.

## A measured fleet

`make bench BENCH=metrics-fleet` has one tenant write 1.6 GB of series-major points in each interval, beside thirty small ones, and checks every answer. Two workers are
capped at twice the stated load. After an interval to warm up, the large tenant's primary is killed, and later the tenant is moved. These are single runs, on one very busy 32-core
machine, with most data in memory and without TLS.

| `metrics-fleet`... | | `-20m` | `-1` | `-0.15` |
| --- | --- | --- | --- | --- |
| interval; retention in intervals | 6 min; 4 | 20 min; 4 | 6 min; 1 | 6 min; 0.15 |
| intervals measured | 3 | 3.5 | 5 | 5 |
| load, stated and counted by the workers (MB/s) | 27.4, 27.4 | 7.99, 7.98 | 10.9, 10.9 | 0.82, 0.82 |
| worst error of the stated load | 1.0% | 0.9% | 1.1% | 0.9% |
| lateness allowed | 23 s | 65 s | 23 s | 23 s |
| lateness of the large tenant, and of the small ones | 19 s, 2.6 s | 24 s, 3.9 s | 22 s, 2.5 s | 13 s, 1.1 s |

## How slices are cut for long jobs

One job runs on one worker, so a job that takes longer than the [allowed lateness](../docs/promises.md#rewrites) would be late in a pool of any size.
A rewrite therefore cuts its output into slices that take a sixth of that time. It goes by the least of 100 MiB/s, `--worker-rate` and the speed that its own long jobs have reached.
A slice that has yet to be cut starts early, and one that writes have swollen is split. If a burst comes too late for that, the runs from before it are rewritten first, alone.

Nothing foretells that workers will slow down, so a database also prepares for a low speed: 1 MiB/s, or its size over its interval if that is more.
Rewrites cut slices that would take two thirds of the allowed lateness at that speed, which makes about 30 at most. One that has grown to three times that size is split at the last safe moment.
So no rewrite is late if jobs suddenly fall to twice that speed. If they fall further, the next one or two [can be late](../docs/known-issues.md#a-purge-is-late).

At an interval of 9 hours or more, none of this happens to 1 GiB slices on workers that do 4 MiB/s. At a week, 210 KB/s is enough. `doctor` names a database whose largest slice takes too long, and gives a slice size that fits.

## What is taken at a quota

| a transaction that | is taken |
| --- | --- |
| only deletes | always, but a range delete that covers no key is not logged |
| leaves fewer bytes or members, such as `LPOP`, `HDEL` or `XACK` | always, if the whole values that it stores come to at most half of what it replaces |
| stores a value again or notes a delivery, such as `EXPIRE`, `RENAME`, `LMOVE`, `XREADGROUP` or `PUBLISH` | while the allowance lasts |
| files a popped job under one name in a sorted set and a hash, as Celery does | if recent pops have made room: twice what they took from lists on balance, and 8 KiB at first. That ends once the files hold three times the least that they have held at the limit, plus the allowance. On a full disk, or in a new primary's first minute, while the allowance lasts |
| takes from a list or a sorted set that it doesn't add to, and adds a **note**, such as a lock or a result, as BullMQ does | while three quarters of it last |
| adds a note to just sorted sets and hashes, within a minute of any such take, as RQ does | likewise |
| is a `SCRIPT LOAD`, makes a group or a consumer in a stream that exists, or adds only to **workers' keys**, and is no larger than a note | while it lasts |
| overwrites values with ones that are no larger | while half of it lasts, and not on a full disk |
| stores anything more | never |

A note is up to 8 KiB, in one command, script or `MULTI` block. Workers' keys are those in which RQ and Celery register theirs:
`rq:worker*`, `rq:clean_registries:*`, `rq:scheduler-lock:*`, `*_kombu.binding.*`, `*unacked_mutex` and `*.pidbox`.

The hidden traces that short-lived collections leave for blocked clients don't count toward the quota.

A value that is stored again takes space until the old copy is reclaimed. The **allowance** is how far the files may grow meanwhile.
It is about a quarter of the quota, or on a full disk a sixteenth of the database, up to 16 MiB.

## A full disk's reserve

A host keeps the last of its disk for the work that frees it:

| kept for | how much | may also be used by |
| --- | --- | --- |
| the log | 1/32 of the disk, up to 64 MiB | |
| flushes | as much as is unflushed | the log |
| a rewrite | the largest slice on the host, and the unflushed writes again | flushes and the log |
| writes already on their way | 1/16 of the disk, up to 256 MiB | all of those |
| the neighbours of the largest database, if it has any | 1/32 of the disk, up to 1 GiB | all of those |

With default slices that is 1.5 to 4 GiB. On a small disk, lower `--slice-size` to use more of it: a database in one slice can fill
less than half.

When only that reserve is free, the host's largest database refuses writes that would grow it, until there is as much to spare as is kept for the log.

Its neighbours take all writes for as long as they stay under the disk's **ceiling**, so the largest are refused first and the smallest last.
A database with copies on several full disks has the lowest of their ceilings.

| the disk | its ceiling |
| --- | --- |
| has all of the neighbours' room | 7/8 of its largest database |
| has used some of that room | an eighth of that database less, for each eighth of the room |
| has used all of it | a quarter of that room, divided by the number of its databases |
| has only the log's room, or is short of inodes | none may grow |

Jobs wait for each other rather than take the last two parts of the reserve, and one that is kept waiting hastens the work that has its room.
A job borrows those parts only if the disk is full, if it needs them even alone, or if files on their way in or out have held its room for 5 s.

A nearly full host is given no more replicas, and `db move` refuses it.

Another program can take that reserve. So a host also keeps **ballast**, a file of up to 128 MiB that it removes in need. Even with no free byte it can then start, take deletes and free its log.
A slice with more live data than there is room must wait. A primary that can't flush or rewrite hands over to a replica with room, so that the others are still purged.

The code is in `src/files`, from `errand.h` on. [The journal](errands.md) has what else was tried.

## The parts of an audit

| part | what happens | file in `tools/check/promises` |
| --- | --- | --- |
| throughout | Clients of eight databases send commands on every type, transactions, scripts and messages, and never resend. Markers are written and deleted, and every disk is searched for them up to twice a second. | `tenants.py`, `cells.py`, `sweeper.py` |
| | One of them has partitions. Large strings are edited, a real Redis is imported while it is written, and the archive is on. Usage is compared with what was sent. | `partitioned.py`, `edits.py`, `live_import.py`, `ledgers.py`, `billing.py` |
| beside it | Sixty idle databases in a second cluster settle on their phases, lose power, and settle again. Silent connections wait to be closed. | `steady.py` |
| | In a third, on one machine, both hosts are paused and lose power together, under load. Then its only clock is fast, and is put right. | `lone.py` |
| drills | One fault at a time, for the promises about how service goes on through it. | `drills.py` |
| aimed drills | Disks are mounted late, forgotten folders come back, and a copy takes the place of a folder or of a host. | `mixups.py` |
| | `db salvage`, `db accept-loss`, `host remove`, and `catalog rebuild` after a change that hosts missed. | `ways_out.py` |
| | A disk stays stuck, a host stays cut off or a backup crawls, while the sound hosts must purge in time. Clients give up and close. Families and TTLs change under open connections. | `lasting.py` |
| each once | A primary wakes from a pause in which its clocks stood still; a purged database is restarted, moved and copied; most of one is deleted; a tenant is greedy; nodes abort; credentials are replaced; disks are searched for passwords. | `safeguards.py` |
| | A member of etcd goes back to an old folder: alone, and past a failover with a power loss. | `old_members.py` |
| | `purged_through` is asked for beside a silent folder that has gone back, and after a deposed primary has begun a rewrite. | `false_claims.py` |
| | The primaries of databases with two, four and five replicas fail under load. | `replica_counts.py` |
| storm | Rounds of overlapping faults, each with damage to one host's data and an operator at work. Packets are lost, or delayed by 5 ms to 2 s. One member of etcd is emptied or goes back. | `faults.py`, `chores.py`, `delays.py`, `names.py` |
| | The operator also splits, restores from the archive, rewinds and undoes that, exports and imports. The archive is erased from, and searched for what `purges` says has left it. | `partitioned.py`, `copies.py`, `rewinds.py` |
| | Two faults of each round are aimed at whichever host leads a database, or strike while a job runs. | `aims.py` |
| each once | Reads meet a damaged file, an emptied disk and an old one. Counts, scans, cursors, the time, clients that block or give up, scripts' limits, quotas and changes of family are tried. | `replies.py` |
| | Backups, copies, receipts, an operator's slips, and what commands say of a dead host. | `operating.py` |
| | A database is split in calm, and then as the primary of each parent fails. It is erased from the archive. | `splitting.py` |
| calm | Deadlines must be kept by periodic rewrites alone. The archive is searched for markers. Then all nodes lose power, a new cluster is made from the archive, and both are read back. | `trial.py` |
| verdicts | One order of the requests must explain every reply. No marker may outlast a claim or its deadline. | `judge.py`, `verdicts/`, `order.py`, `model.py` |

## The audit's limits on time

A `purged_through` must hold for every disk as it is when the command runs, and a `last_proved` for the disks as they were at its time. The record keeps what each rested on.
A rewind gives a name to another database, so `last_proved` may fall there.
A `null` counts as no claim, so the trial's operator gives up each folder that a fault has wiped.

A fault alone exercises no case: damage counts once a read has met it, for example.

| time | limit |
| --- | --- |
| a write after a kill, a freeze or cut, or a stalled disk | 0.5 s, 1.5 s and 4.5 s |
| a write during a move, a drain or a SIGTERM | 0.2 s |
| leaving a slow host behind | 5 s |
| a key's end | 0.2 s either way. If its life began while a clock was wrong and another fault may have hidden the right ones, up to a minute more is undecided. |
| a purge or a rewrite | 1.05 N + 5 s. An outage that begins sooner puts that off to 0.6 N + 5 s after the database's first write that follows it. |

An outage is a fault of the host that has the data, of another that has the database's files, of a link among those or to a worker, or of the whole pool.
It lasts until etcd is whole too. Faults of other hosts, of etcd alone, of one worker or of a clock put nothing off. A slow backup puts off only the removal of the files that are sealed for it.

## Sweeps of the simulation

A trial takes about 1 s of CPU. With sieges, over 20,000 trials have run on earlier builds, 10,000 of them with partitions and the archive. None had a lost write, a stale read or a write applied twice.
Some failed by a late purge, a missing copy or a wrong report. One had a time to live that ended late, and one a refused script that kept a write; both causes are fixed.
The last 2,250, at commit b414a03, all passed. [The journal](long-sweeps.md) has each sweep, and what became of each cause.
Before sieges were added, [200,000 seeds](simulation.md#the-long-sweeps) had run.

About 40 of 250 rare paths never ran in 8,000 seeds, so only directed tests cover them. Most need a shortage of memory, very large values, damage on several replicas, or a database's only clock to be set back.

## The simulator beside a real fleet

It takes a real fleet through a power loss, simulates the same slices, and prints both side by side.
These are single runs with `--databases 100 --size 400MiB --slice-size 128KiB --interval 100 --workers 8`, in memory on a busy machine.

| story | measure | real | simulated |
| --- | --- | --- | --- |
| `--headroom 4` | time to catch up | 0.282 | 0.302 |
| | peak | 4.14 | 4.01 |
| | waste in the first interval | 21.9% | 21.6% |
| `--office-hours --headroom 3.6` | time to catch up | 0.518 | 0.534 |
| | peak then, and converged | 3.97, 2.39 | 3.84, 2.39 |
| | waste in the first interval | 16.2% | 15.9% |
| `--waves 1.2 2.7`, as erasures | peak as the first wave comes due | 1.70 | 2.36 |
| | peak as the second does | 2.00 | 2.11 |
| | waste, mean of the four intervals from the first wave | 0.88% | 0.88% |
| | worst lateness in them | 0.012 | 0.011 |

The real first wave came due over a longer stretch than the simulated one. With so few slices, one bin holds only about 50 jobs.

## Which format added what

The manual's formats describe format 6. Data of an earlier format lacks whatever came later. `kFieldsInV1` and its kin say the same for each struct, and `git show bba654b7:docs/formats` has it beside each field.

| format | added |
| --- | --- |
| 2 | labels; typed values and collections; loose blocks and symbols; the top; log version 2, with wiping; writes in parts; a run's latest expiry; a backup's `owner` and format; the record's `removed`, `templates` and `predecessors` |
| 3 | expiries marked as a family's; a slice's `apart`, and a run's `clean_from`; the scheduler's `basis`, `job_bytes_per_s` and `setback`; a backup's `clock::Mark`; `loss_terms` and `undated_purges`; the hidden key `u`, and messages' ids and chain |
| 4 | expiries marked as a tenant's; `clock::Record` and `ClockChange`; `former_holders`; logs that are set aside; rows for missed deadlines |
| 5 | a run's earliest write; the heir's start in `config`; `neap/log-ends` |
| 6 | partitions and cessions; the archive; usage; live imports; patches; hash fields that expire; shard channels; small blocks and terse pages, with 64 to a section in place of 32; `last_proved`; `neap/creating`; nodes marked `clean`; message types 12, 93-95, 113 and 130-230 |

## Points that cross several messages

Types 36 and 73 belonged to format 1, and are not to be used again.

Those headers describe each message. These points cross several of them:

- The answer to a heartbeat has the [ceiling](../docs/errands.md#full-disks) of each full disk.
- From format 6 a link begins with type 12, which has a database's id. The host gives the connection to the [shard](../docs/cores.md#shards) that owns that id, and its answers to heartbeats say how many it has.
- A forwarded write has a random number. The call back, type 71, gives it, and the answer lists the numbers that must not be logged. A number is given again while its write is late, and is then listed if its client may have gone.
  From format 6 a forwarder also says that unasked, with type 113. Only 0.5 sends type 112, which is ignored.
- `Append` carries each such number with its write's result (`src/replication/kept_results.h`), and the changes to the lines of blocked clients (`src/engine/lines_copy.h`). From format 6 those say what each woken `XREAD` was given. Neither is stored. Type 111 asks the primary for a result.
- The plan in a job's offer may set `whole_files`. The worker's patches then copy nothing from the inputs.
- In a cluster on one machine, a replica's report lists the steps by which the clock has been set forward (`src/clock/leap.h`).
- A forwarded batch or reply of over 64 KiB is cut into pieces of type 118 (`src/rpc/pieces.h`). Joined, they are its frame without the size and checksum. Type 119 acknowledges each.

A copy sends type 69 to give a key for each file that it has been lent, and to return those that it has. The host may then seal a file: it stores it under a new id,
encrypted by AES-256 in counter mode from a counter of zero. Type 64 asks for that id.

Either end of a link that has fallen silent sends type 101, which is empty. Both ends then treat the connection as closed,
except that forwarded writes are still taken and answered. They hang up within 3 s.

A node that dials a host by name first sends a call of type 0, whose message is that name. A host of another name answers
with a failure and hangs up, having taken no other message. The right one does not answer it. So a host that is given a
dead one's address is never taken for it.

## Corners of operators' commands

- The old password stops working after `--overlap`, or at once, and connections that gave it are closed within 5 s. Setting the same password again counts as a change.
- Those that a [rebuild](../docs/commands.md#recovering) has left out count as failed, and `*` stands for any that only silent hosts know of.
- In a family with no TTL, `RENAME`, `MOVE` and `COPY` carry such an expiry along.
- It leaves out a replica that a move is still filling, or has just removed, if the database has all of its copies without that one.
- A copy has the families and TTLs of its moment, so a change to a clone's own TTLs waits until it has its data, or its source is dropped.
- `--to` and `--from` take only folders, not URLs. After a drop, the folder can pass only to a database that was restored from that very backup. If a rebuilt catalog has forgotten the first database, the command asks.
- An entry is a string, a field, a member, an element or a stream's entry, and a key is lost if most of its entries are. What has expired doesn't count, and new entries make up for none.
- is in another cluster, or was dropped by version 0.3 or earlier; or a namesake or another restore of a dropped one has a different password: a generated one, printed once (`password` in JSON): `generated`
- If the original's password is replaced while a restore or a clone runs, the copy ends with the new one. If another command gives the copy one first, `password_from` is `other`.
- So it does if the host hears nothing from the copy for a minute, or for an interval if that is less. A drop of the source makes the copy fail, unless it has all that it needs.
- and one an interval for each that is empty. With partitions it writes each of theirs, and `db purge` stores none. Nothing else makes a proof: to keep `last_proved` recent, run `purges` regularly. It needs format 6.
- If it missed a split, and the new partition has nothing left, the split is done again from it. Name the whole database for that.
- `catalog rebuild --accept-loss` asks the same if two or more hosts are silent. Neither asks about a host whose loopback port is free, as in a cluster from `neap up`.
- A new cluster looks the same, until three hosts answer, or all those of `cluster.json` have started.
- A silent host may have databases that nobody else knows of. So until a rebuild has heard from every host, no database can be created and no cluster-wide setting changed. Nor can that host be drained, or removed without `--wiped`.

## Corners of tenants' commands

- A client whose host is silent for 0.5 s loses its turn. A group's consumers wait for each other for only 40 ms after each entry, so one whose host is over about 20 ms from the primary can be passed. Behind dozens at a silent host, one can wait 0.35 s.
- So it does if it may have missed such a push, because the primary changed or its own host stood still.
- One that passes a [limit](../docs/tenants.md#limits), or meets a collection that a [salvage](../docs/commands.md#recovering) has yet to mend, is stopped, even under `pcall`, and changes nothing. So `SCRIPT KILL` has nothing to do.
- Inside `MULTI`, `EVALSHA` also finds any script that its connection has sent with `EVAL`, even one that was refused, until a `SCRIPT FLUSH` on the same host.
- A host remembers up to 2 MiB of them for a database. If neither it nor the database still has the script, the block is discarded with `NOSCRIPT` and the connection is closed, so that the client sends the text again.
- A script may call `BLPOP` and its kin, which then don't wait. `EVAL_RO` takes a `#!lua` line without `no-writes`, and refuses writes all the same.
- `WATCH`: It survives a failover. `EXEC` never commits after a watched key was written, and aborts if the primary can't tell: after a flush, if the primary has changed too or 28,000 other keys have been watched. A change to a stream's groups counts as a write, and so does `XSETID`. After a `WATCH` that got an error, `EXEC` aborts.
- a slow write that uses the time: If it takes over 25 ms, and another client touches its keys meanwhile, it is run again while reads wait. If it takes over 2 s it gets `TRYAGAIN` first: send it again within a minute.
- `INFO keyspace`: Asked for by name, it counts as `DBSIZE` does, with all families of a partition at one moment. Inside `MULTI` it gives only `keys`. Otherwise it shows the last count made through that host, if any. So the Prometheus exporter reports no keys unless you send `DBSIZE` there now and then.
- `INFO commandstats`: It counts what clients have sent to that host, failed commands too, but not what scripts call. `usec` is the wait for the primary, with the commit, shared evenly among a pipeline's commands.
- A primary that was replaced does the same for its own clients' pops from lists, and for Celery's and RQ's records of them.
- So that commands can finish, requests may fill only half of that share, and with their replies three quarters.
- Any command on a value that has been flushed reads all of it, even `EXISTS`. A more recent value counts as far as it is returned. Waiting counts for nothing, but what it brings counts as read.
- A request's weight is known only once it has run, and is at most 5 s of the limit. If it is over half a second's worth, it is paid from what the tenant leaves unused afterwards, so nothing is refused for it.

## Corners of other parts

- Followers that lead none are listed as replicas, and so is the host that you ask, if it leads none. `SLOTS` has them only while there is one shard. They answer reads with `MOVED`, but a client can get the new map from them after a failover.
- `--max-ops` and `--max-bytes` are limits of the whole database, and any one partition may use nearly all of either. A partition that has used up its share asks for more, and commands wait up to half a second for the answer. If there are no more bytes to give, they wait within that time for its flush too.
- If the partitions together want more operations than the limit, the busiest are refused first. What a partition wanted still counts for a few seconds after it has gone quiet.
- A host's further asks are rationed, so a full pool gets little more than two offers for each job. A job leaves a worker that crawls, but only for one that can do all of it in half of the time that is left.
- Keeping 2 PB for only a day means writing 23 GB/s, and the pool reads each of those bytes a little over twice.
- Nothing is locked while the pool works: flushes and merges go on above those inputs. One task makes all edits, in turns, so neither flushes nor jobs can starve the other.
- A flush thus writes about as many files for 30,000 slices as for 3,000. The price is that these writes are written once more.
- With [shards](../docs/cores.md#shards), each has errands of its own, but the main loop gives out every turn and all the room, and makes their changes in its one line.
- Step 3 of a split begins only once enough hosts for a commit have done step 2. A follower that was away catches up later, and links whichever files its replica of the parent has.
- The naming of a host that was removed unread outlasts the catalog. After a rebuild, a host that was removed before format 6 counts as unread, whether or not it was.
- `clock`, `clock.part`: left by version 0.3. Nothing reads them, and they may be deleted
