# The journal

Each page records one decision: the problem, the options that were tried, and why one was chosen. Its figures are those of its day.
The [manual](../README.md#manual) has the current ones.

## The schedule

| page | the decision | what it gained |
| --- | --- | --- |
| [Why steering](phase-steering.md) | Move each rewrite toward a fixed phase, not by a random amount | No waste once converged, where jitter wastes 12.5% for ever |
| [Steering rules](steering-rules.md) | How much of the gap to close, and what to do after an outage | A new fleet's waste is under 2% by its fourth interval |
| [Mass bursts](mass-bursts.md) | Spread out slices that a burst rewrote together | A pool of 3.75 times the average for that case, from 6.31 |
| [Advice](advice.md) | Let a worker's reply set the fraction, and call a catch-up forward | Under half the pool for waves of writes, and a quarter of the time to catch up on a large one |
| [Waves](waves.md) | Queue a wave backwards from its deadline, and send a herd only as far home as flatness needs | Two waves fit a smaller pool, and a real wave is flat again in five intervals, all within 2% waste |
| [Slow returns](slow-returns.md) | How a fleet that comes back slowly catches up | The drill's peak fell from 2.56 to 1.83 |
| [Choosing a worker](choosing-workers.md) | Look further while it pays, and leave a worker that crawls | With half of the pool idle, no job in the test waits a second, where 15% did |
| [The pool's load](pool-load.md) | Book all of its work twice, and cut slices to suit slow workers | The stated load is within about 1% at worst, where it was out by half |

## Storage

| page | the decision | what it gained |
| --- | --- | --- |
| [The shared log](shared-log.md) | One log for a host, in files that are filled with zeros first | A commit's p99 of 178 µs, from 376 |
| [Wiping](wiping.md) | A purge or a drop overwrites one database's records in the shared log | A small drop writes 30 MB, from 2,500 |
| [The top](top-tier.md) | Scattered writes share one run, and one task edits the manifest | A flush writes about 128 files, however many slices it touches |
| [Sustained writes](sustained-writes.md) | Cut late runs before a split's edit, pace writers by the backlog, and compress the log | No stall of ten seconds, and the log writes 1.09 bytes for each, from 1.80 |
| [Queues](queues.md) | Remember dead stretches, and flush no idle tombstones | A pop does not slow down with the jobs before it |
| [The memtable](memtable.md) | A hash table, sorted only when that is needed | A `SET` pays nothing for order |
| [Which runs to merge](merge-policy.md) | The merge policy, and when a flush begins a slice | A load in key order writes a third less |
| [Unflushed writes in rewrites](unflushed-writes-in-rewrites.md) | Rewrite a slice without flushing its database | Files do not grow with the square of the slices |
| [Dead space](dead-space.md) | Find dead data by sampling stored bytes | Space comes back without waiting for the weekly rewrite |
| [Cheap rewrites](rewrite-speed.md) | Workers send back only what is new | Three times RocksDB's bytes for each CPU-second, with small values |
| [Loose blocks](loose-blocks.md) | The worker sees keys, and the replicas copy the values themselves | A tenth of the bytes on the network, and a worker 2 to 5 times as fast |
| [The cache](block-cache.md) | Pages hang from whatever names them, with no table | A cached lookup in half the time, among a million keys |
| [Cold reads](cold-reads.md) | Each thread finishes its own misses through io_uring, and a batch's keys leave the disk together | A cold `MGET` of 100 keys takes 2.2 ms, from 20.8 |
| [Steady overwrites](steady-ingest.md) | Cut a flooded database into 20 slices, and pace its writers by the measured speed of reclaiming | Once it is cut, files of 1.7 times the live data, from 2.8. The first cut still costs as much as before |
| [Retention](retention.md) | Merge only runs that expire together, and only past 16 | A day's retention needs 15.6 times the periodic rewrites, from 20 |
| [Small blocks](small-blocks.md) | Blocks of 4 KiB, terse index pages, and a map of them that stays in memory | One small read for a lookup, with under 8 GB of index for each TB |
| [Write latency](write-latency.md) | Background writes take turns at the disk | Write p99 beside a catch-up fell from 6.9 times its usual value |
| [Errands](errands.md) | Background work reserves its space, and shares one pace that deadlines raise | Beside a full-size purge, write p99 fell from 6.4 times its usual value to 1.15 |
| [Pace by feedback](pace-by-feedback.md) | Set background work's speed by what tenants wait for | A pace that suits the disk, and no scrub of files that are rewritten anyway |
| [Repair](repair.md) | Let a missing copy go first, from both survivors, to many hosts | 106 to 193 MB/s beside tenants, from 27 |
| [Spare files](spare-files.md) | Don't reuse small files | The pacer of the disk had been off, and that was much of the tail |

## Replication and the fleet

| page | the decision | what it gained |
| --- | --- | --- |
| [Replication](replication.md) | Commit on every in-sync replica, with etcd as the only consensus | Two of three replicas are enough after a power loss |
| [Restarting a host](restart.md) | Which waits a restarted primary can skip | It no longer waits out a lease that nobody holds |
| [Short leases](short-leases.md) | Leases of 200 ms, and a reset starts the election but ends no lease | A killed host pauses writes for 0.45 s, from 1.16 |
| [Rounds](rounds.md) | A database's small batches of one turn are run as one transaction | Left out of 0.6, since they bypass the rules for closed clients and quotas |
| [Forwarding](forwarding.md) | A round is forwarded as one batch | It needed no new message, and went with rounds |
| [Faults at the peak](peak-faults.md) | Replay off the loop, let a zone step aside, and end calls that etcd's lost leader took with it | A failover with many unflushed keys is about three times as quick |
| [Confirming reads](confirmed-reads.md) | Each reply waits for a heartbeat that was sent after its request came | A paused machine serves no old value, whatever its clocks did |
| [Several disks](folders.md) | A log for each folder, and a missing one is away until it is given up | A disk that fails takes only its own replicas |
| [Failing hosts](failing-hosts.md) | A host judges its own disk and speed, and steps aside | Write p99 returns to its usual value beside a host that runs a tenth of the time |
| [Overload](overload.md) | Refuse what has waited, but only to clients that don't wait | At three times capacity, two thirds of it or more is answered in time |
| [Placement by load](by-load.md) | A hot host calls the controller, which hands over before it copies | Hot tenants are apart in about 15 s, and a round of balancing takes 0.5 s |
| [Placement](placement.md) | One cost for both count and bytes, and few peers for each host | Even hosts on a fleet of very uneven tenants |
| [Partitions](partitions.md) | A partition is an ordinary database with hash slots, and the first stands for the whole | Up to 1,024 in one database, with no change to replication |
| [Splitting](splitting.md) | The parent gives up the slots first, and the child is then a clone made of hard links | Nothing is copied or rewritten, and the slots that leave wait 0.1 to 0.3 s on a busy machine |
| [Routing to partitions](routing.md) | A step is sent again only when its partition refuses it, and a command for all covers each slot once | No request fails in a split. 8 primaries did 5.4 times the work of one, on a busy machine |
| [The etcd client](etcd-client.md) | Batch swaps into shared transactions | 2,000 swaps in 0.19 s, from 0.67 |
| [Old folders of etcd](etcd-old-folders.md) | A member has the others commit an entry before it starts, or else only the longest logs start | An old folder undoes no failover, for a second more at a restart of all |
| [Two replicas at least](two-replicas-at-least.md) | Remove the mode with one replica, instead of guarding it again | Four ways to lose writes are gone, with 430 lines |
| [Handshake storms](handshake-storms.md) | A timeout never throws away a dial | A fleet that comes back after a power loss, with TLS |
| [Three loops in a large fleet](large-fleets.md) | A late answer buys no handshake and no election | `status` is right with 1,200 hosts |
| [Many at once](many-at-once.md) | What to bound when there are 240,000 databases | Elections that don't time each other out |
| [Costs of a fleet](costs-of-a-fleet.md) | Gather failed logins, keep the list of nodes on disk, and watch in a ring | A restart lists as many keys as there are hosts, not their square |
| [Knowing who is who](identity.md) | Folders, starts and peers prove whose they are | A mixed-up folder, name or address loses nothing |
| [etcd's terms and lists](etcd-terms-and-lists.md) | A member starts in a raised term, and by the members in its log | No folder that went back can lead |
| [An abandoned split](an-abandoned-split.md) | A child whose slots its parent serves is void, and a new one overrules it | No keys are lost to a host that returns |
| [Uneven machines](uneven-machines.md) | A host steps aside only if it stands out from the fleet's last 5 minutes | Among 100 noisy simulated hosts, no database is a copy short, where 27% were |
| [Ending the waiting](ending-the-waiting.md) | Short history, fewer reads at a start, deputies for surveys, and creations by primary | With 150 hosts, 24,000 creations in 13 s, from 24 |
| [One limit on a host's memory](memory-plan.md) | Divide it in one function, and let followers push back | A host of 1 GiB lives through floods of writes at its defaults |

## Tenants

| page | the decision | what it gained |
| --- | --- | --- |
| [The protocol](redis-protocol.md) | A pipeline is one transaction | One log entry and one forward for all of its commands |
| [One moment](one-moment.md) | Run a dated write again only if somebody has used its keys | No lock is over before it is seen, and other slow writes hold up no reader |
| [Collections](collections.md) | Find orphaned members before a rewrite; one counted tree for lists, sorted sets and streams | Redis's types, scripts and messages, all purged in one interval |
| [Patches](logged-edits.md) | Log splices against a value in the memtable, and apply them in place | A `ZADD` logs a fifth as much; an `APPEND` to 100 KB is 30 times cheaper |
| [Late writes](late-writes.md) | Look for a late write's client once, and then let the write hold its keys | After a stall 3,900 writes a second come back, where 100 did; six open bugs end |
| [Busy queues](busy-queues.md) | The next workers wait at the primary | With hosts 3 ms apart, six to sixteen times the jobs, in Redis's order |
| [Sharing a host](sharing-a-host.md) | Claim memory before taking it, and charge all work to one line | No flood passes a host's memory; beside `KEYS` a neighbour's p99 is 1.6 times, from 23 |
| [Floods](floods.md) | Share large freed blocks among threads, and log a large write in parts | A flooded host peaks at about 500 MiB of its 736 |
| [Shards](shards.md) | Divide a host's databases among loops, and let the callee route each message | 1.8 times the writing mix with six on each of three hosts. Off by default |
| [Several loops on one disk](loops.md) | Ordered queues, a port to the one log, and room and pace that the main loop decides | Shards share a disk with no lock, at 0.4 µs for each message of a busy turn |
| [The event loop](event-loop.md) | epoll directly, not Asio | One read buffer for all connections, and fewer system calls |
| [What a request costs](requests.md) | Cache hot rows as well as blocks | Half as many GETs again when the cache is small |
| [Three benchmarks](wide-mixed-cold.md) | Derive each key's contents from two counts, so that every answer is known | Baselines for every family of commands, a realistic mix and cold data |
| [The tail of a mixed fleet](mixed-tail.md) | Let slices grow with the neighbours' work, and poll rather than sleep when busy | 2.5 to 3 times the rate of a reading mix with p99 under 10 ms, and under twice that of a writing one |
| [Tracing the tail](tracing-the-tail.md) | Trace from the kernel; wake threads without waiting for them; build from a profile | About a sixth off the main job's write p99. The target for rewrites is still missed |
| [Many cores](cores.md) | Lend sockets to threads that read between the loop's turns, and shard nothing | Seven times the GETs on 8 cores; writes gain little |
| [An end is an end](an-end-is-an-end.md) | No reply shows that a client is there, and a late write is judged by its keys | Closed clients undo nothing behind a load balancer |
| [What a partition hands on](what-a-partition-hands-on.md) | Keep a block's messages in an outbox, and give a child the lines of blocked clients | No message is lost or reordered, for up to 29% of the rate of scripts that publish |
| [A cheaper write](a-cheaper-write.md) | Smaller frames, prefetching, spare buffers and a ring for the slow log; no rounds, no huge pages | About a twelfth. The aim of twice Valkey is missed |

## Operating

| page | the decision | what it gained |
| --- | --- | --- |
| [Operators' commands](operations.md) | A command stores its wish, and then only watches | Any command can be killed and run again |
| [Rotation](rotation.md) | Try the next credentials on every node before handing them out | A new authority with no outage |
| [Formats](formats.md) | One number for the cluster's formats, raised by the operator | Nodes upgrade one at a time, and can go back until then |
| [Old formats](old-formats.md) | Run only beside the last release, and read the data of every one | Ten known issues went, with the code that had them |
| [Formats 3 and 4](formats-3-and-4.md) | They open through the migration, which now does what `--finish` did for them | Only 0.5 runs beside this version |
| [Offline migration](offline-migration.md) | A command raises the stopped cluster's catalog, and each host its own folders | It takes no longer for more data, and a late disk needs nothing special |
| [What operators see](observing.md) | Say that all is well only on evidence | `status` tells a catch-up from lateness, and silence from health |
| [The purge account](purge-account.md) | One home for how far a database is purged | A claim is proved, lateness is certain, and the rest reads as unknown |
| [Unread folders](unread-folders.md) | A record remembers the folders that it has left, and a purge names those that nobody has read | "Every copy" is not said beside a copied, unreadable or silent folder |
| [One clock](one-clock.md) | Keep expiries as times of day, give the log's time an offset, and log a mark of the clock before using it | A fast clock that is put right shortens no life, and leaves no false claim |
| [Two clocks](two-clocks.md) | Let the time since boot say which clock is wrong; fence forwards by a lease | A time to live neither stops nor ends early |
| [One machine or several](one-machine-or-several.md) | The kind of cluster follows from its addresses. In one of several machines, each reply that rests on the time needs a second one's clock | No key ends early by one wrong clock |
| [Proved or unknown](proved-or-unknown.md) | `purged_through` rests only on folders that have just been read, and `last_proved` keeps the history | Three open bugs end, and the guards of five earlier fixes go |
| [The object store](object-store.md) | Whole objects of bounded size, one try for each call, and nothing absent on a guess | No upload can leave bytes that a listing doesn't show |
| [The archive](archive.md) | Snapshots whose names say when they are due, by a rule that any host may apply at any time | No fencing is needed, and erasure is read from a listing |
| [Any moment, and a lost site](archive-log.md) | Ship the log from memory, replay it through an engine that only flushes, and rewind by renaming a copy | A failover leaves no gap, and replication is unchanged |
| [Restore speed](restore-speed.md) | Join chunks on idle hosts, wait for a slow store, and still check every object first | 30% less time; three copies on one disk allow 0.22 of a download |
| [RDB files](rdb-files.md) | One reader for every encoding, and a writer of the plainest | Samples from six real servers read as those servers describe them |
| [Hash fields that expire](expiring-fields.md) | Each is an entry with the engine's own expiry, counted by entries that expire with it | Purged on time with no new background work, and `HLEN` is exact |
| [A try at the last changes](trying-the-last-changes.md) | A second reader aims at where two features meet | A loss (17.100) and a guess (17.101), both fixed |
| [Who is busy, and what each has used](usage.md) | Each host keeps a running total for the day, on three hosts, and copies are never added | Exact counts through a kill, a restart and the loss of every copy in turn, with no write to etcd |
| [What stock tools ask, and which slot is hot](info.md) | Count commands on the client's host, and slots only while `why` asks | The exporter reads keys and commands, for about 0.2% of a host's time |
| [Live imports](live-import.md) | The command relays what follows the snapshot, and then the primary follows the source. The offset commits with the writes | Each command applies once through failovers, and a key that was renewed in time survives any lag |
| [Imports and exports](import-and-export.md) | Sort a file into runs on the operator's machine, and go in as a restore does | 5 million keys serve from three replicas in 3.0 s; Valkey loads them in 4.7 s |
| [Reading the archive back](reading-the-archive-back.md) | Rewinds, drops and a paced scrub read the store | Damage is mended while the hosts still have the data |
| [What a rewind replaced](what-a-rewind-replaced.md) | The heir's record lists it | A rewind outlasts the catalog, for one more write at the switch |

## Bugs

Each page in [`bugs/`](bugs) tells how one bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
An id with no page of its own is told on that of a bug with the same cause, or of the fix that caused it: search this folder for the id.
[One page](cost-of-the-fixes.md) measures what they cost a request, all together.

| ids | kind |
| --- | --- |
| 1.x | recovery, copies and disks lost data |
| 2.x | tenants got wrong answers |
| 3.x | one client stopped a host, or kept access |
| 4.x | purges and reports claimed too much |
| 5.x | a database stayed down, or refused writes |
| 6.x | rewrites came late, or in herds |
| 7.x | first seen once, or only suspected |
| 8.x to 11.x | found while those were being fixed |
| 12.x | wrong answers that were found in 0.3 |
| 13.x, 14.x | faults under load, and ordinary use that was slow or stuck |
| 15.x to 17.x | found while partitions, the archive, imports and the faster paths were written, [for 0.4 at first](refused-work.md) |
| 20.x | found in 0.4 |
| 21.x to 24.x | found while those were being fixed |
| 25.x | found in 0.5, and in the work that it had left out |
| 26.x, 27.x | found while those were being fixed, and in the merged work |
| 28.x | found in [work that was lost](work-that-was-lost.md). Those that were found again are among the next |
| 29.x | found in the last checks of 0.6 |
| 30.x | found in 0.6 |
| 31.x | found [while those were being fixed](first-checks-of-0.7.md) |
| 32.x | found [during the work on speed](second-checks-of-0.7.md) |

## Checking

| page | the decision | what it gained |
| --- | --- | --- |
| [The simulation](simulation.md) | Simulate beneath the logic that ships | Whole clusters' lives by the hundred thousand, each replayable |
| [Long sweeps](long-sweeps.md) | Trace every failing seed to its cause | Six faults in reports and repair that 100 seeds never met |
| [The checker](linearizability-checker.md) | One search for every kind of key | 180,000 operations checked in a second |
| [Limits of the promises](limits-of-the-promises.md) | Why four promises stop short of the saved list | A reason for each, and one loss mended |
| [The audit](audit.md) | An independent check of each promise on real processes | `make faults` |
| [Folders, receipts and the migration](checks-of-format-4-folders.md) | A second reader aims at where features meet | Four faults in the log that is set aside |
| [Checks of format 4: tenants](checks-of-format-4-tenants.md) | Read each fix for ways to break it, and try those | Four bugs that faults did not find |
| [Checks of the archive](checks-of-the-archive.md) | A notice in the store for each upload that may still arrive | Three false claims mended, and two checks made strict again |
| [Clocks and confirmed reads](checks-of-format-4-time.md) | Step and stop the clocks of real processes | Four faults mended, one that stays, and three tests made strict again |
| [Imports, exports and patches](checks-of-imports-and-edits.md) | Compare with real servers through kills, copies and an upgrade | Three faults in what purges say of files; the data held |
| [The hot paths](checks-of-the-hot-paths.md) | Read rounds, cold reads and the replay, and compare them with Redis under faults | Two bugs in rounds; the data held |
| [Checks of partitions](checks-of-partitions.md) | Aim at what knew a database from before its split | Eight faults, in drops, copies and the ways out; routing held |
| [Rewinds and live imports](checks-of-rewinds-and-live-imports.md) | Stop a rewind at each step, and run another command there | Twelve faults mended where features meet, and one that stays |
| [The drill at growing sizes](drill-at-size.md) | Time it on 75, 300 and 1,200 hosts of one machine | Creating slows as hosts are added, so only the smallest ended |
| [The drill of version 0.1](drill-of-0.1.md) | 24,000 tenants on 250 machines, through a power loss | Nothing was lost, and the pool peaked at 1.83 times its average |
| [Four questions for many machines](many-machines.md) | Rates, repair, the promises and costs, on separate machines | 8 primaries write 6.9 times as much as one |
| [Version 0.6 on many machines](many-machines-0.6.md) | The promises through a real power loss, and `harbor` | Nothing was lost, and purges kept their bounds. A host serves 7,000 to 10,000 a second from disk, not 42,000 |
| [Where the time goes](where-the-time-goes.md), and [in full](where-the-time-goes-in-full.md) | The main job on 1,200 hosts, beside its limits | The machines mostly wait, for etcd |
| [Where the time goes in 0.7](where-the-time-goes-0.7.md), and [in full](where-the-time-goes-0.7-in-full.md) | The same run again | The fleet is back in 17.5 s under its clients, and p99 is a sixth of what it was |
| [A newcomer's walk-through](walk-through.md) | Follow the manual as written, from a fresh clone and from the package | Four stumbles and four untrue statements mended |
| [Checks of 0.5](checks-of-0.5.md) | New readers try each fix, and the tests are repeated on a busy machine | 49 bugs, about a dozen of them caused by fixes |
| [More checks of 0.5](more-checks-of-0.5.md) | The same for the fixes of slow hosts, failovers and time | 37 more, a third of them caused by those fixes |
| [Checks of purges, etcd and blocked clients](third-checks-of-0.5.md), [the last checks](last-checks-of-0.5.md) | The same for those fixes, and the pages that contradicted each other | Two lost writes that earlier fixes had caused |
| [Checks of the roots: crowds](checks-of-the-roots-crowds.md), [the audit](checks-of-the-roots-audit.md) | New readers try each rule of 0.6, with thousands of clients, slow links and old disks | Losses in the new rules, before they were merged |
| [Checks of the merged work](checks-of-the-merged-work.md) | Aim where the archive, rewinds and splits meet purges, salvage and rebuilds | A loss, two false claims and a wrong restore, all mended |
| [The first checks of 0.7](first-checks-of-0.7.md) | New readers try each fix of a loss on real processes | Five fixes had made new losses. It lists what is untried, and the leads |
| [Tests changed for 0.6](tests-changed-for-0.6.md) | A second reader sees each test that is replaced or removed | 12 overwritten tests came back, and lost scenes and assertions with them |
| [Four bugs that were said to have no fix](limits-with-no-fix.md) | Read each argument as one who doubts it | Three stand. That for 12.120 falls |
| [A quick CI](quick-ci.md) | Share builds, and move the long checks to a soak | The page has every run |
| [A strict audit](strict-audit.md) | Call nothing held that was not exercised, and judge by the promised figures | 104 of 145 promises are tried, and the rest name their tests |
| [The weakened promises](weakened-promises.md) | Read each exception again | A verdict on each of 22 |
| [An ideal scheduler](ideal-scheduler.md) | Let it take over the runs that miss their aims | It meets them all, so those are bugs |
| [Room for a crowd](room-for-a-crowd.md) | Try one formula for how early a wave goes | A third less lateness, but 2.5% of waste in one test, so it is a patch |
| [What the journal had admitted](admitted-bugs.md) | Read each argument again, as one who doubts it | Three fixes |
| [An audit of 0.4](audit-of-0.4.md) | A verdict for each of 145 promises | What "held" leaves out |
| [Work that was lost](work-that-was-lost.md) | Shards by default, encryption and eviction never passed CI | Their figures, and what a second try should know |
| [The baseline](baseline.md) | One fixed workload, at one commit | Something to measure later versions against |
| [Merging the growth work](merging-the-growth-work.md) | One merge, in which 0.5's mechanism wins and all that is new is format 6 | What is done, what was dropped, and what is left |
| [The audit of the merge](audit-of-the-merge.md) | Audit splits and the archive under faults, and trace each finding | Every run, and a report that went by one partition |
| [The last checks of 0.6](last-checks-of-0.6.md) | Audit an old database through splits, rewinds and files, and repeat the audit after the last fixes | Every run, and a folder that was named as lost |
| [Checks of late writes](checks-of-late-writes.md) | Pause real hosts at each point of a closed client's write, before and after each fix | Losses at default settings, and seven faults in their first fixes |
| [Timing the growth work](timing-0.4.md) | Time it beside 0.3 and the baseline | The manual's figures, and three things that got worse |
| [Timing 0.6](timing-0.6.md) | Time the shipped program three times, beside its peers | The aims are missed, and two old figures had flattered Neap |
| [Timing 0.7](timing-0.7.md) | Time the main job and the two mixes again, with no old version beside them | The aims are still missed: rewrites raise write p99 1.5 times, and the mixes run at 1.09 and 0.80 of Valkey |
| [Figures that were not taken again](figures-before-0.6.md) | Keep only this version's runs in the manual | The last figures of the other cases |
| [Figures of earlier builds](earlier-figures.md) | Keep only this version's runs in the manual | The other cases' last figures, with their methods |
| [Figures that left the manual](further-figures.md) | Give each figure once, for the present version | Shorter pages, with the older tables kept here |
| [Shortening the manual](the-manual.md) | Keep examples, rules and limits, and [move the rest here](left-the-manual.md) | Under 55,000 words, from 68,000 |
| [Earlier releases, in full](earlier-releases.md) | Keep the changelog to what users must do or will notice | Every change of 0.2 and 0.3 can still be found |
