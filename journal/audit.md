# The audit

An independent check, made apart from writing the system: list what the requirements, the README and `docs/` promise, record
what clients send and get back while real processes fail under load, and hold the record against the list. The promises and
their limits are in [docs/promises.md](../docs/promises.md). `make faults` repeats the run.

## What checks each promise

| promise | fault run | elsewhere |
| --- | --- | --- |
| acknowledged writes are saved; reads are the latest; no write applies twice; a refusal is final | the history | simulation, with unsynced writes lost |
| a job that is cut off loses, duplicates and leaves nothing | the history, `db verify`, a count of files | `PoolFaultTest`, `Files.*` |
| damage is found and mended | bit flips | `Files.DamageIsFound…` |
| recovery within 20 s, with no operator | yes | simulation |
| failover within 2 s; a move fails no request | no | `Failover.*`, `tools/bench/availability.py`, `test_hosts.py` |
| etcd or the pool may be down | as faults, but service meanwhile is not checked | `Failover.WithTheCatalogDown…`, `PressureTest.*` |
| a lost catalog is rebuilt | no | simulation, `test_recovery.py` |
| one wrong clock does no harm; a full or failing disk loses nothing | no | simulation, `Files.*` |
| purge deadlines; `purged_through` never claims too much; drops | markers | simulation, `test_purge.py` |
| lateness; a refused rewrite is never dropped | through the markers only | `Schedule.*`, `tests/model` |
| peak and waste | no: eight databases are too few | `tests/model`, `tools/targets`. Not measured again here |
| phases survive | as `db show` gives them | `Schedule.*`, from when rewrites run |
| copies are one moment; long commands can be repeated | the history, and commands killed | `InterruptionTest.*` |
| no keys, values or passwords in logs | markers, and the password | nothing else checked the password |
| tenants' limits; credentials | no | `test_tenant_limits.py`, `test_security.py` |
| a flooding tenant takes turns with its neighbours | no | `TakingTurns.*` |
| cached rows are never stale; a patched or skipped block loses and keeps nothing | the ledgers and their markers, with `--large` | `RunTest.*`, `tests/pool`, the `run` fuzzer |
| old and new nodes work together, and old data opens | with `--upgrade-from` | `tests/e2e/stored.py` |
| a pause of the pool counts as an outage; a slow return keeps the bounds | no | `Schedule.*`, `tests/model`, `tools/targets` |
| a frozen database keeps its name | no | `FrozenNameTest.*` |
| a large fleet waits for etcd before it asks every host for a name | no: five hosts never wait | `LargeFleet.*` |
| a malformed entry is refused, and stops no host | no | the `message` fuzzer |

## Runs

All on one machine of 32 cores, with a load average of 60 to 200 from other work. The system and the run both changed between
rows. Every seed in the table passed, and none needed an override. "Serves" and "in sync" are the worst times after the last fault.

| seeds | faults for | gap | interval | faults | operations ok | serves | in sync |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 2, 3 | 40 s | 2 s | 10 s | 50 | 289,753 | 0.3 s | 3.8 s |
| 4, 5, 6 | 150 s | 2 s | 10 s | 151 | 1,230,830 | 0.3 s | 5.8 s |
| 7, not as root | 40 s | 1 s | 10 s | 18 | 153,014 | 1.0 s | 3.3 s |
| 8, 9 | 180 s | 0.5 s | 3 s | 188 | 509,435 | 1.1 s | 4.9 s |
| 10 | 180 s | 1 s | 20 s | 77 | 342,608 | 0.6 s | 5.4 s |
| 11 | 200 s | 3 s | 60 s | 53 | 681,099 | 0.1 s | 10.5 s |
| 1, 12, 13 | 150 s | 1 s | 10 s | 184 | 903,275 | 1.3 s | 4.3 s |
| 14, 15, 16 | 120 s | 1.5 s | 10 s | 130 | 856,034 | 1.5 s | 5.1 s |

The very first try failed through a mistake in the run: a paused host got SIGHUP when the shell that had started it ended.

**The run can fail.** Seven bugs from `tools/torture/bugs.toml` were planted, with one run of 60 s each.

| bug | result |
| --- | --- |
| drop a tombstone in a merge | caught: a deleted key came back |
| refuse a logged write | caught |
| forget the log in `purged_through`; never free the log | both caught by markers |
| trust a restarted disk | missed twice, since the old disk's host was evicted first. Caught on 2 of 2 seeds once the run copied the disk during a brief pause, and restored it while every host was down |
| skip the lease check; resend a logged write | missed. Only the simulation guards these |

## Findings

Fixed:

- **`status` counted an empty replica as a copy**, if it came back before it was evicted. The upgrade steps tell an operator to go
  on at that sign. Found by reading, when the run needed to know that a disk had recovered.
- **The real-process recorder could never see a refusal.** It gave up after 3 s, and hosts refuse after 4 s: the first three
  seeds show 0 refused. It now waits 5 s.
- **A faulty primary could stop its backups' hosts**, with an `Append` or `Restore` that did not fit. They are refused and counted.
- **A log with a huge record number** would have opened, and then taken its own new records for damage. It no longer opens.

Promises that were overstated, or limits that were not written down:

- `purged_through` was said never to go back. With etcd down and a host then killed, it fell by 8 s. It stays a safe claim.
- On a real file system that fills altogether, purges stall on all three copies, and the host may exit and be unable to start.
  Nothing was lost. The reserve that should prevent this was outrun on a disk of 100 MB, and can't stop another program's writes.
- A dropped database's name stays in etcd and in the record of rewrites.

Known, and left:

- **A primary that is cut off from both backups may evict one**, because the two links fall silent at different moments. In one run
  the other then lost its disk and the primary was killed, so two databases waited for `db accept-loss`. That is within the
  stated limit, but without the needless eviction they would have recovered alone. That run had a planted bug, unrelated to this.
  It failed, because the run gave the override only to tenants and not to their copies. It now gives it to both, and requires both to serve.
  Since mended: a primary evicts only while it holds a lease from a backup that stays.
- A backup does not look inside a write or a manifest, and believes any catalog record. If forged entries have made it differ,
  its primary tries to attach again without a pause.

## The twelve scenarios

| scenario | test |
| --- | --- |
| idle database | `tests/engine/transcripts/idle.txt`, `test_an_idle_database_follows_a_changed_interval` |
| restart herd | `Schedule.ARestartHerdIsSpreadOut…`, `Simulation.ARestartHerdFitsThePool…` |
| slow purge | `Files.ADeletedKeyLeavesAllThreeCopies…` |
| half-removed inputs | `Files.PowerMayFailAtEveryStepOfARewrite` |
| cleanup races a job | `Files.OutputThatExpiresOnABackup…` |
| leaked output | `Files.JobsThatAreKilledOverAndOver…` |
| clock jump | `Files.AClockAYearAhead…`; `tests/insight` for the report |
| stall | `PressureTest.MergesDoNotWaitBehind…`, `PressureTest.WithThePoolGone…` |
| eager truncation | `Failover.ABackupThatRestartsBeforeItHearsOfACommit…`, added: the one before it stopped all three at once |
| last copy standing | `Failover.ACopyThatMayLackWrites…`, `Failover.TwoReplicasRecover…` |
| isolated primary | `Failover.AnIsolatedPrimary…` |
| false refusal | `Failover.AWriteInFlight…` |

## Fault tests that their authors had changed

| change | as strict? | now |
| --- | --- | --- |
| The Node.js failover test fails the first sentinel, with two more client settings | It gained the worst case, but lost the one where the sentinel survives | runs both |
| The message fuzzer only decoded replication's messages | no | sends them to a primary and a backup. It puts their catalog records right, leaves out `TakeOver`, and gives the primary its 5 s to evict a backup that believed them. It finds a planted crash within about 2,000 inputs |
| The log fuzzer skipped record numbers from 2^61 | no: that hid a silent loss | no skip |
| The out-of-descriptors test skipped under UBSan | The sanitizer did fail on its own account, but the skip lost ASan too | no skip |
| Simulation: `PEXPIRE` became `PEXPIREAT` | no: nothing checked that a time to live ends | `PEXPIRE` until a clock first steps |
| Simulation: it waits out a disk's stall before it times recovery | The wait is fair, but nothing was checked during it | checks go on |
| Simulation: a frozen rebuild is overridden, and the database dropped | no: that could hide a lost copy | never for a finished copy that was not dropped |
| Simulation: 60 s to serve after a destroyed host or a lost catalog; up to 10 s more to settle after operators' commands; rolled-back disks and other copies' files excused; no clock steps or damage with one replica | yes: each applies only to what was added with it | |
| Simulation: lateness from 0.6 N to 0.05 N; the lease check, chasers and orphaned connections; hosts read in turn | stricter, or the same | |
| Simulation, on a second look: 60 s to serve after a destroyed host | no: three replicas need no operator | 20 s for them |
| Simulation: the operator empties etcd again when a rebuild finds an old record | no: it excused any old record after two losses | no excuse; commands have the real client's guard |
| A paused machine's timer is compared to the millisecond | no: waking takes at most 100 µs | that bound |
| `why`'s test waits for "2 of 3 copies" | no: it could say "ok" meanwhile | waits only for the failover |
| The sick host's clock is 90 minutes ahead, not 60 | yes | |
| The dashboard's test pauses the pool, and wants any forecast above zero | no: it never saw a catch-up's end foretold | a slower pool instead, and a peak above the average |
| The catch-up test allows any finding but "late" | no | only those of a replica or a worker that is starting |

## The second audit

Repeated after the last fixes to `src/`, by someone who had written neither the system nor the first audit. The load average was
40 to 60. The interval was 10 s. Each seed ran once, all passed, and none needed an override.

| commit | seeds | faults for | gap | faults | operations ok | serves | in sync |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5a6300f | 101, 102 | 100 s | 2 s | 71 | 549,556 | 1.1 s | 3.8 s |
| 95ff653 | 103, 104 | 200 s | 0.7 s | 173 | 1,544,804 | 2.0 s | 3.1 s |
| **203bbaf** | 111, 112, 113 | 150 s | 2 s | 141 | 1,787,613 | 2.2 s | 4.4 s |

The simulation passed seeds 500001 to 500300 at 95ff653. At 203bbaf it passed 1,499 of 600001 to 601500, with 24,164 faults
and 4.9 million operations, and **failed one**. Promise by promise, at 203bbaf:

| promise | three fault runs | 1,500 simulations |
| --- | --- | --- |
| writes are saved, apply once, and are read back; a refusal is final | held: linearizable, with 30 refused and 1,843 unknown | held |
| a job that is cut off loses, duplicates and leaves nothing | held, over 16,838 rewrites and at least 1,828 merges | held in the 1,499 that got that far |
| damage is not served | held | held |
| every database serves within 20 s, with no operator | held: 2.2 s | **broken by seed 600136** |
| purge deadlines, and so lateness | held: 7,341 markers | held in the 1,499: 104,973 markers |
| `purged_through`, `db purge --wait` and `db drop` claim no more than is so | held: 309 claims | held |
| a copy is one moment; long commands can be repeated | held: 54 clones and 52 restores | held |
| phases survive | held | not checked |
| no keys, values or passwords in logs | held | not checked |
| peak, waste, failover within 2 s, tenants' limits | not checked | not checked |

### The seed that failed

`build/torture --seed 600136` fails in the same way at all three commits. An operator had shortened the interval to 2.7 s, so
backups kept a new file for 0.67 s while they waited for its edit.

| at, s | what |
| --- | --- |
| 4.60, 4.65 | both backups fetch a new file. One of them is sending slowly |
| 4.84 | a bit flips in the primary's copy |
| 5.26, 5.32 | both backups let go of theirs |
| 5.56 | the slow one has been evicted. The primary logs the edit, believing that the other still has the file |

No good copy is left, so the edit never commits, nor does anything after it. No acknowledged write is lost, since the edit's
inputs are still live. At the default interval it takes a delay of 30 s, and damage to that very file meanwhile.

Asking the backups once more would only narrow the gap. They should keep a file until the primary says that its
edit was abandoned, which changes the protocol and the bound on leftover output. That was too much for a last change.
Instead such a primary now asks a backup to take over, and the backup drops the edit, which it never acknowledged. The seed
passes with that change, and a test fails without it. That still left a database stuck if the backup had restarted, so a primary
now drops an edit of its own by starting a new epoch.

The fault run was repeated after that fix, at **3fc77a3**, by someone who had written none of it. Seeds 121 and 122 ran once each,
with faults for 100 s, and both passed with no override: 61 faults, 910,859 operations ok and linearizable, and 3,083 markers
purged in time. At worst, every database served 1.2 s after the last fault, and every copy was in sync after 4.0 s.

### Promises

Added: tenants' isolation and limits, a lost catalog, the replacement of a host, retries that form no herd, and the two open bugs.
[The drill](drill-of-0.1.md) showed three to be overstated: serving within 20 s needs spare CPU, and a catch-up's peak of 2 times
and lateness of 0.6 N need a fleet that returns quickly.

### Changed tests

| change | as strict? | now |
| --- | --- | --- |
| The fault run overrides copies too, and requires them to serve | Stricter for copies. But it overrode at its first look, which could hide whether a database would recover alone | it waits 10 s first, and the limit is still 20 s. No run has needed an override since, so that path has not run |
| The fuzzer left out `TakeOver` | no: that hid a crash. A backup that has believed a malformed write stops its host when it comes to lead | sent, except beside forged entries. The crash takes a member that lies; it is left, and the promises say so |
| The fuzzer waited 6 s after every input to a backup | no: 1 s was enough for most | 6 s only after `Append` or `Restore` |
| The fuzzer puts catalog records right | It tests no forged record, but neither did its first version, and none is promised to be survived | |
| The fault run's nodes have sessions of their own | yes. None of them outlived a run that was killed with SIGKILL | |
| The test of a primary that loses both backups has no spare host | yes: with the fix taken out, three of its four cases fail | |
| Simulation: commands refuse a replaced etcd, and a swap in flight is lost with it | yes: the real client does the same, and the excuse for a stale record has gone | |
| Simulation: three replicas get 20 s, not 60, after a host is destroyed | stricter | |

## The third audit

Made after the work on speed, restarts and the scheduler, by a model that had written none of it. The last seven rows of the
first table are the promises that were added or changed since 533bd65. **The last check covered d2ef233.** No write was lost, no
read was wrong and no purge was late. One simulation failed, through a fault in its own check.

### What the fault run did not reach

A build with counters showed that the usual run barely touches some of the new code, so `--large` was added. It has slices of
8 MiB, and two tenants with a ledger each: 40,000 rows that are loaded in key order, seldom changed, and checked at every read.
The counts are the most that one process reached in 90 s, rounded down to a power of two.

| path | usual, seed 9107 | `--large`, seed 9108 |
| --- | --- | --- |
| a row is picked from a block and cached | 2,048 | 4,096 |
| a patch copies bytes from an input | 8,192 | 4,096 |
| LZ4 sequences are reused | 256 | 256 |
| a section is never fetched | 128 | 256 |
| a backup writes past the page cache | 0 | 256 |
| a flush begins a slice | 0 | 1 |

The last is still thin here. It ran 31 times in 6,000 simulations. In seeds 9104 to 9106 the ledger's keys sorted before some
others, so it could not run at all.

One search of all disks for markers took several seconds, and a marker that was late by less could have been missed. From
seed 9108 on, the nodes are searched side by side. That shortens the blind spot, but does not close it.

### Runs

Each seed ran once, several side by side, at a load average of 20 to 70. All passed, and none needed an override.
An upgrade starts from the source of 533bd65. Data was in memory unless the row says "disk".

| commit | seed | kind | faults for | gap | interval | faults | operations ok | serves | in sync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0e7bb38 | 9101 | | 150 s | 2 s | 10 s | 37 | 556,795 | 0.8 s | 4.5 s |
| | 9102 | | 150 s | 0.7 s | 4 s | 62 | 365,740 | 0.8 s | 4.4 s |
| | 9103 | upgrade | 240 s | 1.5 s | 10 s | 82 | 686,363 | 0.5 s | 2.7 s |
| | 9104 | large, at 4 MiB | 120 s | 2 s | 10 s | 42 | 498,379 | 0.5 s | 8.1 s |
| | 9105 | the same, upgrade | 150 s | 1.5 s | 10 s | 56 | 560,749 | 0.4 s | 3.6 s |
| with counters | 9106 | large | 90 s | 2 s | 10 s | 32 | 496,777 | 0.4 s | 6.5 s |
| | 9107 | | 90 s | 2 s | 10 s | 29 | 400,202 | 0.5 s | 3.6 s |
| | 9108 | large | 90 s | 1 s | 10 s | 32 | 373,090 | 0.3 s | 4.3 s |
| | 9109 | large | 120 s | 3 s | 30 s | 33 | 1,012,594 | 0.7 s | 3.3 s |
| 9dae90e | 9110 | large, disk | 150 s | 2 s | 10 s | 50 | 495,132 | 0.5 s | 4.2 s |
| | 9111 | disk | 150 s | 1 s | 5 s | 57 | 404,693 | 1.7 s | 5.5 s |
| | 9112 | | 200 s | 0.5 s | 3 s | 80 | 608,319 | 0.7 s | 2.6 s |
| **d2ef233** | 9121 | large, disk | 200 s | 1.5 s | 10 s | 63 | 390,317 | 1.0 s | 5.9 s |
| | 9122 | disk | 200 s | 2 s | 10 s | 54 | 384,067 | 1.2 s | 6.0 s |
| | 9123 | | 200 s | 0.7 s | 4 s | 80 | 459,676 | 1.6 s | 3.8 s |
| | 9124 | large, upgrade | 200 s | 1 s | 10 s | 77 | 503,740 | 1.1 s | 2.0 s |
| | 9125 | | 200 s | 3 s | 30 s | 53 | 635,090 | 0.9 s | 3.7 s |

| commit | simulated seeds | faults | operations ok | failed |
| --- | --- | --- | --- | --- |
| 0e7bb38 | 9100001 to 9106000 | 104,248 | 20.0 million | **9103365** |
| 9dae90e | 9200001 to 9208000 | 137,853 | 26.4 million | none |
| **d2ef233** | 9300001 to 9310000 | 174,333 | 33.2 million | none |

All 13 planted bugs were caught within 1,000 seeds. At 0e7bb38 the `message` fuzzer ran 10,731 inputs and the `run` fuzzer
1,039,420, and found nothing. Promise by promise, at d2ef233:

| promise | result |
| --- | --- |
| writes are saved, apply once, and are read back; a refusal is final | held: 2,372,890 operations linearizable, with 319 refused and 3,607 unknown; 491,200 ledger reads right; 10,000 simulations |
| a job that is cut off loses, duplicates and leaves nothing; damage is not served | held, over 10,849 rewrites, and in simulation |
| every database serves within 20 s, with no operator | held: 1.6 s |
| purge deadlines, and so lateness | held: 11,407 markers, and 719,915 in simulation |
| `purged_through`, `db purge --wait` and `db drop` claim no more than is so | held: 506 claims |
| a copy is one moment; long commands can be repeated | held: 71 clones and 71 restores |
| phases survive; no keys, values or passwords in logs; a rolling upgrade | held |
| failover within 2 s | held, in one run each: 1.20 s for `kill-300`, and 1.28 s for `freeze-300` |
| a move fails no request | held, in nine runs of `move` |
| a move pauses writes for up to about 0.2 s | **exceeded twice**: 413 ms at a load average of 45, and 254 ms in one of eight runs on an otherwise idle machine. The other seven took 46 to 84 ms. The cause was not found. The promise now names the first |
| peak, waste and lateness | in the scheduler's simulator, `targets --seeds 2 --first-seed 9301` met every target. With 6,000 databases, the peak on switching on was 2.09 against 2, as the promise allows in a first interval |
| tenants' limits, credentials, a lost catalog, and the other new rows | not under the fault run. Their tests pass |

Not checked: anything at the scale of [the drill](drill-of-0.1.md). The path by which a primary drops its own edit ran in none
of the first 6,000 simulations, so only its tests cover it.

### The seed that failed

Seed 9103365 reported a leaked file. The check looked every 250 ms, for one interval, for a moment when no host had a file outside
its manifests. This seed has 61 live files on that host, and an operator had changed the settings of the database that owned most of the extra ones.
Over 33 looks at that host no extra file was seen twice. They were the files of jobs under way, and nothing had leaked.

So the test was wrong. It now pauses the pool first, as the fault run does, and then applies the same check within the same time.
With a leak planted (`leave-a-half-written-file`), the old and the new check failed the same 25 of seeds 1 to 300, 22 of them for
a leaked file. A second, independent check agreed: over 160 looks at that seed no extra file was seen more than twice,
and with skipped removals planted at two rates, both checks failed the same 5 and 51 of 200 seeds.

### Changed tests

| change | as strict? | now |
| --- | --- | --- |
| `InterruptionTest` no longer excuses "name taken" | stricter | |
| `test_copies.py` let a repeat succeed. Since 91b7bb7 a repeat fails again, and says why | yes, but it never showed that a repeated restore changes nothing | it does |
| The `message` fuzzer sends `TakeOver` beside forged entries, and then requires only that no node exits | yes. Such a `TakeOver` used to be dropped, and inputs without one still need the right answer | |
| `acknowledge-before-fsync` has a new edit | stricter: the old one no longer fitted the source. 22 of 1,000 seeds catch it, where the docs said 38 | the docs have today's counts |
| Two transcripts fill in descending order | yes. They still need the same merge and split, and ascending order has a case of its own | |
| The cache's budget test allows the hot key a second miss | The budget is checked as before, for longer. The miss is by design, and the count is exact | |
| `WrongHintsDoNoHarm` became `StretchesMayBeCutAnywhere` | It can't be: the splicer now trusts its stretches, so a wrong one would do harm. They come from the block builder alone, and the ledgers check the two together | |
| With it, the test of a block's end went from 16 bytes to 32, on other data | no | both cases |
| `ABurstOn30Percent…` hits 30% of every family, after a draft failed | It no longer hit whole tenants. Of 14 waves on 30% of the tenants, the three that hit 36 to 39% of the bytes were 0.051 to 0.057 late with a pool of 4; the rest passed. So the pool needed goes by bytes | a second test has eight such waves, and a pool of 4 for each 30% of the bytes |
| `HostsAreNotAskedJustAfterTheCatalogReturns` waits a second before its first login | The wait is fair, but the test passed with its rule taken out | ten lengths of outage. It fails without the rule |
| The drill's traffic is one continuous run | stricter: one stuck tenant used to stop everyone's load at the end of a window. Every answer is still checked, and every key read back | |

## The fourth audit

Made after the work on format 2, by a model that had written none of it. **The last check covered 7afd889.** There no write was
lost, no read was wrong and no purge was late or falsely claimed. Two of 2,000 simulations failed, and neither is fixed.

### What the fault run did not reach

It has no `WATCH`, quota or full disk. It never finishes an upgrade or takes a node back, and its values never make a symbol table.
So an "aimed" run added these to it. That was a script of its own, and is not in the repository.

| promise | what the aimed run adds |
| --- | --- |
| a rewrite by patches loses nothing | four tenants of 10,000 to 60,000 rows, JSON or random, in LZ4 slices of 64 KiB to 32 MiB. They are loaded, changed all over and emptied in turn, and every read is checked |
| a deleted secret leaves symbol tables too | a secret is in a quarter of the rows. Once they are deleted, each 6 bytes of it are searched for on every disk |
| a job, a purge or a drop may be cut off | the primary, a backup, all replicas or the workers are killed 20 to 600 ms into `db purge` or `db drop` |
| damage is not served, or copied | a bit is flipped in one of a replica's host's two largest files, and a purge is asked for at once |
| `EXEC` never commits after a watched key was written | the key is set and then deleted, expired or left as it was, across flushes and failovers. Two clients also compare and swap |
| a refused write never applies; a full disk loses nothing | a tenant at its quota; disks of 600 MiB that another file fills |
| old and new nodes work together | `neap upgrade --finish` amid the faults; or each start picks a build, so that nodes go back |

### Runs

Each seed ran once, several side by side, at a load average of 55 to 100. None needed an override. An upgrade starts from 27fa33d.
The first round had twelve runs, at 4b15b4b, e17de29 and 2428b05, with 332 faults and 3,579,275 operations. Eleven passed.
**Seed 9414 failed:** `EXEC` committed after a watched key had been set and deleted. Every host still ran 27fa33d, whose bug that is.
Later upgrades checked this only once every host had the new build.

At 7afd889 all passed, with an interval of 10 s. Data was in memory unless the row says "disk".

| seed | kind | faults for | faults | operations ok | serves | in sync |
| --- | --- | --- | --- | --- | --- | --- |
| 9421 | | 100 s | 30 | 249,914 | 0.6 s | 6.7 s |
| 9422 | large | 100 s | 30 | 366,677 | 0.6 s | 24.9 s |
| 9423 | large, upgrade | 120 s | 50 | 286,907 | 0.9 s | 4.2 s |
| 9424 | aimed: kills and flips, disk | 80 s | 26 | 208,793 | 0.7 s | 40.2 s |
| 9425 | aimed: flips | 70 s | 20 | 279,777 | 2.2 s | 10.8 s |
| 9426 | aimed: full disks | 80 s | 31 | 435,320 | 0.9 s | 36.7 s |
| 9427 | aimed: nodes go back | 70 s | 26 | 198,974 | 1.1 s | 7.0 s |
| 9428 | aimed: the upgrade is finished | 100 s | 32 | 451,875 | 1.2 s | 30.5 s |

"In sync" includes the wait for the operator's last commands. In the one long case that was read, a `db move` waited for a host that
had died often, and so could not yet lead. The command said only that the primary was "handing over". That message is not fixed.

| promise | result at 7afd889 |
| --- | --- |
| writes are saved, apply once, and are read back; a refusal is final | held: 2,478,237 operations linearizable, with 769 refused and 2,997 unknown; 1,284,640 reads of bulk rows right |
| a job that is cut off loses, duplicates and leaves nothing; damage is not served | held, with 23 bits flipped in large inputs |
| every database serves within 20 s, with no operator | held: 2.2 s |
| purge deadlines; no false claim | held: 13,056 markers and 529 claims. Of 30 shared secrets, 9 were first seen in a symbol table |
| `WATCH` | held: all 429 touched keys aborted their `EXEC`, and no two of 2,785 swaps began from one value |
| copies, phases, no passwords in logs, the upgrade | held |
| conflicting commands do no harm | **broken by simulated seed 211197** |

Not checked on real processes: peak, waste, failover within 2 s, slow hosts, office hours, tenants' shares, credentials, wrong clocks,
a lost catalog, a missing `fsync`, and slices of full size. Both the fault run and the simulation excuse a rolled-back disk from
claims of purging even after its host has started, though the promise no longer does.

### Simulation

| commit | seeds | failed |
| --- | --- | --- |
| 4b15b4b | 200000 to 201299 | 200488, 200995 |
| e17de29 | 202000 to 203499 | none |
| 2428b05 | 204000 to 205499 | none |
| 98bc936 | 206000 to 208999 | 208473 |
| **7afd889** | 210000 to 211999, with 39,626 faults and 6.4 million operations | **210033, 211197** |

| seed | what happened | now |
| --- | --- | --- |
| 200488 | A primary's folder was emptied, and then every replica restarted. Each log ended in an edit whose file nobody had, so the database waited for an operator | fixed in e4b0c66: two in-sync replicas that lack the file show that the edit never committed |
| 200995 | A key expired late after a failover, so `purged_through` claimed too much | not seen in 8,000 seeds since 68f3984, which repeats a late heartbeat |
| 208473, 210033 | etcd was emptied during or just after a drop, and the name was used again. The catalog never got the old database back, and the simulated operator waits for that | open. It looks like a replica that is set aside, as documented, which that operator never drops. No tenant's data is involved |
| 211197 | `host drain` went ahead while another host's `undrain` was under way, which left two hosts open of the three needed | [fixed](long-sweeps.md). No data was lost |

Three other seeds ended with the checker giving up. In the one that was run again, it had tried a write before a slow read, and found
out too late to back up. It now tries reads first, and that history is linearizable.

### Changed tests

| change | as strict? | now |
| --- | --- | --- |
| `BurstsWasteLittleWhetherScatteredOrInWaves` had its waves and its window moved later | **no**: the old test failed, with 2.30% waste | the old test is back, and the rule is fixed |
| The end of a catch-up was checked from above only | no | both bounds |
| The `command` fuzzer allowed 1 MiB to be kept, for cursors | no: that was all of its memory | nothing may be kept, unless the input scans |
| `DamageTest` rewrites packed inputs only at format 1 | no: damage to a packed input under patching was no longer tried | that case passes, but at 7afd889 was not yet in the test |
| The pool's test of damage no longer reads the error's text; two tests of old releases are renamed | yes: the kind of error, the blamed input and the lack of leftovers are still checked | |
| `CompactionTest` has both layouts, and smaller limits on bytes sent | stricter | |
| `MissedDropTest` waits until no host remembers the drop | yes: that is the case that it names, and the wait is asserted | |
| `RandomTest` no longer requires an overtaken merge | for that path, yes: a purge test forces it. But it is no longer sure to meet the model | |
| `MergesDoNotWaitBehindASlowRewrite…` has a longer interval and a faster worker | yes: it still asserts that merges end while the rewrite has not | |
| The simulation excuses a removed host from claims of purging | yes: no live host used to be removed. At format 2 the record must name it | |
| `TakingTurns` is rewritten | the order and the rests, yes. It no longer shows that large values use up a turn, and a lone tenant now yields too | |
| The test of one slow clock among two is now `TwoClocks` and `Clocks` | stricter | |

Against 27fa33d, [the promises](../docs/promises.md) on the pool are weaker in three places. The converged peak is not promised for eight
intervals after a wave of bursts. A catch-up may pass twice the average in a larger pool, or just after a pause. And repeated
outages may restart a catch-up's bound more than twice.

## After the change to slow hosts

Another checker ran 4c1d465 with 90 s of faults for each of seeds 9701, 9702 and, with `--large`, 9703: 868,000 operations and 68 faults.
Every history was linearizable, and all 4,360 markers were purged in time. Simulated seeds 220000 to 220599 pass at 9476460.

## The fifth audit

Made by a model that had written none of the code, after short leases, desks, several data folders, large entries in parts, collections,
scripts, messages, receipts and the rotation of credentials. **At a69bfeb no write was lost, no read was wrong, and no purge was late or falsely claimed.**
Each seed ran once, two side by side on six cores of a busy machine, with data in memory.

| seed | kind | faults for | faults | operations ok |
| --- | --- | --- | --- | --- |
| 9801 | the fault run | 100 s | 24 | 183,319 |
| 9802 | with desks forced on every host | 100 s | 30 | 243,425 |
| 9803 | `--large` | 100 s | 22 | 374,313 |
| 9804 | `--upgrade-from` 27fa33d | 120 s | 52 | 279,496 |
| 9811 | a second checker, with two folders a host | 100 s | 26 | 242,685 |
| 9812 | the same, through all three steps of `credentials rotate` | 100 s | 29 | 289,244 |
| 9813 | with one folder | 100 s | 26 | 357,406 |
| 9814 | with two, and hosts started while one is away | 120 s | 15 | 655,041 |

The fault run's histories were linearizable, its 4,247 markers were purged in time, and its 222 claims were true. Every database took writes
within 1.5 s of the last fault. Simulated seeds 9800000 to 9800599 passed, with 12,633 faults.

The second checker shares no code with the project, and is not in the repository. It forces desks, and kills, stops and freezes primaries.

| promise | result |
| --- | --- |
| a script is one transaction, and applies at most once | held: 149,694 scripts that each wrote five types |
| reads are the latest, also at desks | held: 1,211,484, and 1,044 more that were sent to a frozen host just before it woke |
| `BLMOVE` and a stream's group lose no job | held: over 21,000 jobs each. `BLPOP` lost one of as many, in a run where pops had unknown outcomes, as the manual allows |
| a large write takes effect all at once | held: 1,163 transactions with values of 140 KB to 12 MiB, and 832 reads |
| subscribers hear every message, once and in order | held: 51,889 deliveries |
| members, names, scripts and messages are purged; no false claim | held: 478,007 markers from messages and 1,253 deletions, drawn from 84 pairs of a type and a way to delete. They were searched for at 378 claims and at the deadline. The same search found all 64,919 members that were kept |
| a receipt verifies, and a changed one does not | held: 40 |
| failover | writes paused for 0.19 to 0.26 s in 14 kills, and for 1.07 to 1.20 s in 10 freezes, with four databases |

Three fixes followed. The last, "Let the loop turn between a blocked client's fruitless waits", mends a spin that none of these runs had shown.
With all three, the fault run passed seed 9805 (28 faults, 179,857 operations), and the second checker seed 9815 (6 faults, 255,889 operations).

Not checked on real processes: peak, waste, failover with hundreds of replicas, how soon a slow host steps aside, tenants' shares and limits, wrong
clocks, full disks, a lost catalog, a missing `fsync`, slices of full size, `upgrade --finish`, and that old credentials are refused after a rotation.

### Changed tests

| change | as strict? |
| --- | --- |
| `test_upgrade.py` required that no rewrite move, and now that none come earlier | **no.** The first form failed three of four runs: 8 of 12 rewrites came up to 0.2 N later, though before their deadlines. Only phases are promised to stay. The looser form then caught a real bug, fixed in a69bfeb |
| `ButNoFurtherThanAPoolOfTwiceTheLoadCanTake` got four times the keys | **no**, so its own workload is back, and passes. It has little margin: started two intervals later, its peak is 2.28 against 2.2 |
| The simulation lets `doctor` blame a host whose files vanished while its disk is stalled or out of inodes | slightly looser, for a host that has two real faults |
| It also lets a host with two folders and any fault be called down, or short of a folder | looser for those hosts: a wrong cause could pass, but not a wrong host |
| The simulated operator drops what is set aside | yes: only under a frozen name that is no tenant's and no kept copy's |
| `test_like_redis.py` waits out probation | every reply is still compared, but no longer across the handover that ends a probation |
| The test of balancing waits for its purges | the assertions are the same. It no longer meets a size that the controller measured before a flush, and keeps for ten minutes |
| The stranger in etcd's test keeps its own authority; Prometheus's metrics are waited for; long floods run side by side; a start fails by write errors, not a full disk; queues are read back from each host in turn | yes |
| Slow hosts are also tried while busy and with lost packets, and must stop leading | stricter |
| Two new tests in `pool_events_test.cc` were enlarged before they were committed | they can fail: with too slow a worker they are 21 to 224 s late, against 15 s. They pass from half to 1.25 times their size. At 1.5 times, the pool that should be too small is never late |

## The sixth audit

From here on the list is [saved](../tools/check/promises/PROMISES.md), and `make promises` [repeats the check](../docs/audit.md). These runs were made
while the bugs of 0d45019 were being fixed, on 32 cores with a load average of 55 to 145. **None is a run of the whole check on the final commit.**
"Saved check" is the check as it stood at 0d45019. The others add drills, and most aim at a few faults with `--only`, so they check fewer promises.

| seed | commit | what ran | requests | faults | markers | held | broken | why |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | 0d45019 | saved check | 173,373 | 48 | 11,126 | 56 | B4 B5 B9 S11 P1 P2 P3 P8 | 4.1, 4.3, 6.12 |
| 7102 | 0d45019 | saved check, `--crowded` | 159,053 | 52 | 10,204 | 55 | B4 B5 B9 S11 P1 P2 P3 P8 | 4.1, 4.3, 6.12 |
| 7103 | 0d45019 | mix-ups, families, `WATCH` | 24,373 | 4 | 1,034 | 25 | B4 B5 B9 W4 W9 W21 S9 S12 S14 P2 P3 P6 P8 P9 | 1.1, after which the trial could not go on; 2.4, 2.5, 2.10 |
| 7104 | 0d45019 | ways out, lasting faults | 153,138 | 19 | 10,229 | 42 | B4 B5 B9 W24 S9 S11 P1 P8 | 1.12, 4.7, 5.2 or 5.3. S9, B4 and B5 were the new drills' own mistakes |
| 7105 | 0d45019 | forgotten folders, ways out | 146,677 | 18 | 9,380 | 39 | B1 B3 S10 P3 P8 P9 P10 | 1.3: 401 writes lost; 4.1. S10 was the drill's mistake |
| 7115 | 0d45019 | clients that give up; copies in a folder's place | 39,985 | 11 | 2,384 | 38 | W5 | 2.1 |
| 7106 | 08e9cf9 | stuck disks | 252,765 | 27 | 16,884 | 46 | B4 B5 B9 S11 P2 | 6.12. S11: `doctor` was asked too soon |
| 7107 | 08e9cf9 | saved check | 158,940 | 66 | 10,488 | 64 | S5 S11 | 4.3. S5 was a false alarm |
| 7108 | 08e9cf9 | one flaky disk of two | 93,814 | 5 | 6,109 | 40 | S4 S12 | **new:** the first fix of 5.5 |
| 7109 | aa624fc | from 0.2; salvage, slow backup | 259,399 | 52 | 17,063 | 50 | B4 B5 B9 W24 S11 P1 P2 P3 P8 | 4.1, 4.5, 4.7, 6.12. W24: salvage now waits for format 3 |
| 7110 | 1ba8bd1 | drills and a long storm | 236,850 | 86 | 15,995 | 53 | B4 B5 B9 S3 P2 P3 P8 | 4.1, 6.12. **New:** S3 |
| 7111 | 0fbd6dc | stuck and flaky disks, salvage | 224,375 | 34 | 14,504 | 48 | B4 B5 B9 P1 P2 P8 | 6.12 |
| 7112 | 0fbd6dc | one disk of two, with etcd down | 86,329 | 11 | 4,235 | 42 | S4 | **new:** the second fix of 5.5 |
| 7113 | 440b46f | lost catalog, `accept-loss`, `host remove` | 239,532 | 67 | 16,073 | 56 | B4 B5 | 6.12: one file, 1.2 s late |
| 7114 | faa841b | clients that give up, families, `WATCH` | 142,954 | 31 | 8,723 | 50 | none |  |
| 7118 | faa841b | hosts that wander between folders | 125,956 | 17 | 7,402 | 14 | B1 B3 B4 B5 B9 W2 W3 W4 W5 W10 W11 W12 W14 W15 W17 W19 S14 P1 P2 P3 P8 P9 P10 | 1.3, before its fix: lost writes and stale reads |
| 7116 | 4efb66b | mix-ups | 168,147 | 54 | 10,899 | 47 | none |  |
| 7117 | 4efb66b | saved check | 164,201 | 62 | 11,166 | 62 | B4 B5 B9 P1 P8 | 6.12. Its shim missed opens, renames and removals in this build |
| 7119 | 4efb66b | hosts that wander between folders | 155,600 | 40 | 10,754 | 41 | B4 B5 B9 P2 P8 | 6.12 |
| 7120 | 4efb66b | from 0.2; mix-ups, old and empty disks | 145,086 | 49 | 9,701 | 54 | none |  |
| 7121 | 847e035 | `--crowded`; slow backup; a disk with etcd down | 188,599 | 45 | 12,644 | 56 | B4 B5 B9 P1 P2 P8 | 6.12 |
| 7122 | 1e55e96 | `--crowded`, after the fix of 6.12 | 110,669 | 62 | 7,240 | 60 | none |  |

That is 3,449,815 requests, besides the floods of reads. No write was lost and no answer was wrong but by a known bug, before its fix.

### New bugs

| bug | what became of it |
| --- | --- |
| The first fix of 5.5 had a whole host exit, again and again, while one of its two disks failed now and then (S4, S12) | fixed by 0fbd6dc; seed 7111 held |
| The second restarted it while etcd was down, which stopped the databases on its sound disk (S4) | fixed by 27b7f82; seed 7121 held |
| A slow primary waited for its running job before it handed over (S3). Version 0.2 has the same code | fixed by b9c07c0, from reading. No later run is known to have had a job under way at that moment |

### The list

It has every row of `promises.md` at 0d45019, and each promise of the brief. It has no line for these statements of the manual: the bound of
(0.05 + 1.5 d) N + 5 s after a short outage, and that a pause counts as one; that a move pauses writes for about 0.2 s; that a change by `db set` holds
once it is reported; and most of the table in `disks.md` of what is erased on what proof. The list stays as it is.

### Can the new drills fail?

On a build before each fix, they showed 1.1, 1.3, 1.12, 2.1, 2.4, 2.5, 2.10, 4.5, 4.7, and 5.2 or 5.3. These passed on 0d45019 too, so they have not shown
that they can: a copy in a folder's place (1.2), a copy of a frozen host (1.15), `accept-loss` and then a lost disk (1.5), `host remove`, and a
rebuild after a missed change (1.8). Those bugs need a narrower ordering, or more faults than the other databases of a trial may suffer.

### Mistakes in the check

| mistake | now |
| --- | --- |
| Markers that were never recorded formed a database `None`, which could take a real one's id and give its files the wrong deadline. That is 206 of the 304 late files in seed 7101, and inflates seed 7117 | left out |
| S5 blamed a move for a connection that had lain idle since its host's SIGTERM | such a request is not counted |
| `doctor` was asked about a stuck disk after 8 s, though the stated limit for a call that is no commit is 10 s | after 26 s |
| New drills gave a weekly database's files the short deadline, killed hosts in turn so that a database rightly needed an operator, and took a rebuild that left a dropped database frozen for a failure | mended |

### The simulation's checks

| check | now |
| --- | --- |
| Seed 429081: a report was blamed by a probe up to 1 s old | One more write follows the reports. It clears them only if it succeeds within 1 s with the same replicas in sync |
| Right clocks within 20 ms, drift of 1%, a life 280 ms short | 48 ms, 4.5% and 200 ms, as promised |
| No crawling worker, wrong patch or stuck desk in an inquest | allowed. A crawling worker counts as a fault of the pool: in seeds 7100724 and 7101729 the reports rightly blamed it |
| A host with two folders could be blamed after any fault | only after a fault of its disk. With no excuse at all, seed 7100547 failed though `doctor` was right |
| No swap or copy of a host with two folders | both |
| An old disk was excused for ever from a namesake's purge | until its host has started |
| **Kept:** a host whose files vanished while its disk is stalled or out of inodes may be blamed for disk errors | that is a true cause |
| **Not restored:** the fault run excuses an old disk for ever; there is no inquest at format 1; CI has no fault run with `--large` | The audit checks the first strictly. `--large` passed seeds 1 and 2 at aa624fc |

| seeds | commit | failed |
| --- | --- | --- |
| 7100001 to 7101800 | a first form of the strict checks | the three above |
| 7102001 to 7103200 | the strict checks | none |
| 7104001 to 7106000 | 08e9cf9 | none |
| 7106001 to 7107500 | 1ba8bd1 | none |
| 7107501 to 7109000 | 440b46f | none |
| 7109001 to 7111000 | 4efb66b | 7109069, 7109327, 7109705, 7110262 |
| 7112001 to 7112500 | 847e035, with swaps and copies of two folders | 7112261 |
| 7113001 to 7113350 | 1e55e96 | none |

In those last five a host with two folders refused to start, naming a folder whose disk had been emptied, and the simulated operator never gave it up.
898a216 has it do so, and all five pass at 1e55e96, though any change also reshuffles a seed.

## The seventh audit

The whole check, on f704c44, by a checker who wrote none of the fixes. It ran on 32 cores with a load average of 50 to 75, and every run finished.
The saved check's shim, and those of the bugs' cases, now also catch `openat`, `renameat` and `unlinkat`, which the program has come to use.

| seed | what ran | requests | faults | markers | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8201 | saved check | 171,465 | 38 | 10,882 | 65 | 13 | C3 |
| 8202 | saved check, `--crowded` | 205,315 | 58 | 13,741 | 65 | 13 | C3 |
| 8203 | saved check | 172,828 | 69 | 11,309 | 68 | 11 | none |
| 8204 | `make promises` | 257,189 | 95 | 17,159 | 66 | 13 | none |

That is 806,797 requests and 260 faults, besides the floods of reads. No write was lost, no answer was wrong, and no purge claimed too much.
No run checked B6, B11, W23, W25, S17, P11, C5, T2, T5 or T6.

### A new bug: a host that leaves a database keeps one file (C3)

In both failing runs a drain took a host out of the weekly database. The host erased its replica, but for one file that arrived within a second of
its leaving. `host drain` and `db purge --wait` then failed again and again, with no fault under way. In seed 8201 the file, with two deleted markers,
stayed 60 s, until the host was a member again. In seed 8202 it stayed 117 s, until the last power loss.

The likely cause, from reading: membership is checked only before `Holdings::Stock`. A fetch that is under way outlives `Holdings::Clear`, and its file is then kept as
a spare for the rest of its job's time, which is long at a long interval. Version 0.2 keeps spares in the same way. This is [bug 8.5](bugs/8.5-a-fetch-outlasts-its-replica.md), which was then fixed.

### The cases of the known bugs

Of 159 cases, run once and five at a time, 155 held. Each of the other four was run once more, alone, at a load average of 30 to 50.

| bug | first run | alone | |
| --- | --- | --- | --- |
| 6.12, scattered writes | **broken:** the purge was 18 s behind, where 13.4 s is promised | held | On a busy machine the bound can still be passed |
| 1.2, a copy that is linked into place | the case stopped with `FileNotFoundError: directory.part` | held | It seems that its own removal of the old folder raced with the running host |
| 6.7, a large tenant on a busy host | not ready: the database was not cut into slices in time | held | |
| 4.7, a file that is damaged on every replica | not ready: the key could still be read | the same | The case damages the file's end, which the fix of 1.18 mends: all 4,000 keys read back. A variant that damages the value itself held |

### After the fix of 8.5

The developer who made that fix ran the saved check again with seed 8201, on c3e5be5: 162,856 requests, 68 promises held, 11 not checked and none broken.

## The eighth audit

By a checker who wrote none of the system, on 32 cores with a load average of 15 to 110. Each seed ran once.

| seed | commit | what ran | requests | faults | markers | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9301 | 3d11fe7 | `--crowded` | 305,771 | 90 | 18,843 | 69 | 10 | none |
| 9302 | 3d11fe7 | from 0.2 | 261,499 | 100 | 16,486 | 69 | 9 | W21 |
| 9303 | 3d11fe7 | from 0.1: the hosts did not start | 0 | 0 | 0 | 0 | 79 | |
| 9304 | 3d11fe7 | `make promises` | 260,463 | 94 | 16,523 | 66 | 13 | none |
| 9305 | 3d11fe7 | `make promises` | 270,614 | 94 | 16,957 | 66 | 13 | none |
| 9306 | 3d11fe7 | saved check, whose shim misses `openat`, `renameat` and `unlinkat` | 149,262 | 65 | 9,788 | 68 | 11 | none |
| 9308 | 938b5aa | `make promises` | 250,401 | 86 | 17,380 | 64 | 15 | none |
| 9309 | 938b5aa | `--crowded` | 247,966 | 86 | 16,805 | 69 | 10 | none |

That is 1,745,976 requests and 615 faults, besides the floods of reads. No write was lost, and no purge claimed too much.

- **W21** is [bug 2.4](bugs/2.4-family-ttl-from-the-last-write.md). Before `upgrade --finish`, a list that was written again under a default TTL of 100 s had 97 s left.
- **From 0.1** the audit can't start, since it gives hosts desks and second disks. The fault run can: seed 9307 passed, with 231,062 operations in 150 s.
- The saved judge's false alarms for B4 and S5 did not recur, in seed 9306 or on the records of 9301, 9304 and 9305. Both causes are still in its code.

### A new bug: a host is ready before it has told of its old disk (P3, 8.60)

No seed showed it. It was found by asking when a host "has started". On 3d11fe7, a host on a disk that had gone back was killed as soon as `/ready` answered 200.
In five tries of five, `db show` then claimed a purge past a delete that was in its files. With the kill 20 ms or 300 ms later, it did not.
`/ready` waited only for the catalog's listing, which is what starts the corrections. The simulation hid that by ending its excuse once they were done.

### The cases of the known bugs

Of 159 cases, run once and three at a time on 3d11fe7, 157 held. The other two could not be set up, and both were the case's fault.

| bug | why not | with the case mended |
| --- | --- | --- |
| 4.7 | It damages a file's end, which is now mended. | It damages the value, and held. |
| 6.7 | It waits for 7,000 slices. In a run that counted them, the load left 4,235, mostly under twice their size, and no more were cut. | A purge cuts them first. **Broken** on a shared disk at a load of 55 to 85, and held on a disk in memory. |

There 47 s is promised. On the shared disk the catch-up took 42 and 46 s with no tenant, and 54 and 57 s beside one. In memory it took 15 and 29 s, and 41 s twice.
So the miss needs a machine that can barely keep the bound with no tenant. Why a few small writes then cost a quarter more time was not traced.

### The checks

| check | now | evidence |
| --- | --- | --- |
| The fault run excused an old disk for ever | until its host answers `/ready`; for ever only with `--upgrade-from` | Seeds 9410, 9417, 9418, 9443, 9458 and 9468 begin with rollbacks, and pass. On 0.2, seed 9458 fails by bug 4.1, and the other five pass. |
| CI had no fault run with `--large` | seed 8, for 30 s, not under sanitizers | 13 runs of 13 passed, in about a minute each. |
| The judge was one file | split by subject | The self-test notices all 20 forgeries. Counts and evidence are the same as before, also on a record that was made to break nine promises. |

Of the 38 files of tests and checks that lost lines between 0d45019 and 3d11fe7, two became less strict. `NoTriggerPassesItsDeadline…` lets a slice that missed only its trigger
pass its deadline, within the outage's bound: that is the recorded cost of [6.11](bugs/6.11-second-power-loss.md). The other is the inquest's second probe, described above.

Two rows of `promises.md` had come to promise less than the list, with no proof that they must: one excused a long job, and one had dropped the bound through twelve outages. da5892b restored both.

## The ninth audit

The whole check, on f5eeaf5, by a checker who wrote none of the system. The four seeds and the cases ran side by side, on 32 cores with a load average of 16 to 113. Each seed ran once.

| seed | what ran | requests | faults | markers | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9601 | `make promises`: **the trial itself failed** | 244,513 | 79 | 17,468 | 66 | 13 | none |
| 9602 | `--crowded` | 229,658 | 86 | 16,257 | 68 | 11 | none |
| 9603 | from 0.2 | 230,766 | 76 | 16,090 | 67 | 12 | none |
| 9604 | saved check, whose shim misses `openat`, `renameat` and `unlinkat` | 138,034 | 70 | 9,769 | 68 | 11 | none |

That is 842,971 requests and 311 faults, besides the floods of reads. No write was lost, no answer was wrong, and no purge claimed too much.
No run checked B6, B11, W25, S17, P11, C5, T2, T5 or T6.

- **Seed 9601** exited with 2, by a mistake in the check. While a copy of a frozen host was up, `SENTINEL` gave an address that `flood` in `tenants.py` did not know, presumably the copy's.
  The floods of reads stopped there, half way through. The rest went on and was judged.
- **W21** held in seed 9603, on one probe. That does not show that [bug 2.4](bugs/2.4-family-ttl-from-the-last-write.md) is gone before `upgrade --finish`.

### The cases of the known bugs

Of 159 cases, run once and five at a time, with 4.7 and 6.7 mended as above, 156 held. The reruns were for diagnosis, and change no verdict.

| bug | first run | rerun |
| --- | --- | --- |
| 6.12, scattered writes | **broken:** the purge was 19 s behind, where 13.4 s is promised | **broken:** 28 s behind, at a load of 55. The bug is still open |
| 4.5, a slow backup | not ready: the backup finished too soon. No node held the value | held |
| 6.7, a large tenant on a busy host | Not finished: stopped after several minutes, with no verdict | |

## The tenth audit

Three testers who had not written the code tried to break ba63e99, and five more tried the fixes. One of them repeated the audit first, on a machine with two or three runnable threads for each core. No seed was run twice.

| seed | run | requests | faults | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 10100 | saved check | 140,422 | 69 | 68 | 11 | none |
| 10101 | | 221,849 | 73 | 67 | 12 | none |
| 10102 | `--crowded` | 231,485 | 88 | 62 | 15 | P3, P8: bug 9.307 |
| 10103 | from 0.2 | 385,952 | 83 | 65 | 12 | W21: bug 2.4. S9 |

S9 broke at format 2, on a file that was damaged in a different place on each of three replicas. That is beyond the listed faults, and `db salvage` said that it needs format 3, as the manual does. The drill was left as it is.
The checker's crash of the ninth audit is mended: a flood now follows a primary to the spare machine.

The testers' own finds have ids from 9.101 on. They came from reading the code behind a promise. Their random faults under load lost no write and gave no wrong answer.

### After the fixes

The whole check again, on e56a0c5. The four seeds and the cases ran side by side, on 32 cores with a load average of 15 to 161. Each seed ran once.

| seed | run | requests | faults | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 10200 | saved check, whose shim now knows `openat`, `renameat` and `unlinkat` | 132,736 | 71 | 68 | 11 | none |
| 10201 | | 213,196 | 83 | 62 | 17 | none |
| 10202 | `--crowded` | 208,325 | 70 | 68 | 11 | none |
| 10203 | from 0.2 | 319,078 | 58 | 62 | 16 | **S9** |

No write was lost, no answer was wrong, and no purge claimed too much. No run checked B6, B11, S17, P11, C5, T2, T5 or T6.
S9 broke as in seed 10103: at format 2, on a file that was damaged in a different block on each replica. Set up by itself, such a file failed reads until `upgrade --finish`, and then served.

Of 159 cases, run once and five at a time, with 4.7 and 6.7 mended, 156 held. The reruns were for diagnosis, and change no verdict.

| bug | first run | rerun |
| --- | --- | --- |
| 2.2, a family's TTL while a clock is behind | **broken** before its check of the TTL: with two of three hosts restarted, the database asked for the third for 40 s | held 3 times of 3 |
| 4.5, a slow backup | not ready: the backup ended too soon. No node held the value | held |
| 6.7, a large tenant on a busy host | **broken:** 142 files were left after 47 s beside a tenant, and none without one, while the machine's load was falling | |

In 2.2, one of the two was probably out of sync when all were killed, though no log was kept to show it. Evicting one first gives the same refusal.
That is the safe answer, but S9 promises service once two replicas have "restarted with their disks", and doesn't say that they must have been in sync.

Those are bugs 9.13 and 9.14 in the README, and 6.7 is open again. The fixes of 9.11, 9.304, 9.305, 9.901, 9.902 and 9.952 came after this audit.

705f84a, which has those fixes, then held 66 promises and broke none in seed 10301.

## The eleventh audit: 705f84a

Three new testers tried 705f84a, and one of them repeated the audit first. Each seed ran once, two at a time, at a load average of 22 to 88 on 32 cores.

| seed | run | requests | faults | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 10400 | saved check, unchanged | 166,169 | 82 | 68 | 11 | none |
| 10401 | | 248,825 | 89 | 69 | 10 | none |
| 10402 | `--crowded` | 221,253 | 86 | 65 | 14 | none |
| 10403 | from 0.2 | 266,470 | 90 | 65 | 13 | W21: bug 2.4 |

The saved check's disk faults miss calls such as `openat`, which the project's own have. No run checked B6, B11, S17, P11, C5, T2, T5 or T6.
The testers' own cases broke P1 and S13 with hosts that were partly cut off, which the audit has no fault for. Their eleven finds lost no data.

### After the fixes

Someone else repeated it on edf3ce0. Each seed ran once, side by side, at a load average of 18 to 98.

| seed | run | requests | faults | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 10500 | saved check, unchanged | 149,361 | 66 | 68 | 11 | none |
| 10501 | | 253,031 | 101 | 65 | 14 | none |
| 10502 | `--crowded` | 217,177 | 79 | 69 | 10 | none |
| 10503 | from 0.2 | 247,761 | 90 | 67 | 12 | none |

Of 159 cases, run once on 165cd7f, 157 held. That of 5.6 broke, and its [fix](bugs/5.6-disks-at-a-start.md#a-second-way-in) came after this audit. That of 4.5 was not ready, and held in a rerun for diagnosis.

One more seed, 10600, ran on 851836b beside a full CI run, and broke S5: one of 2,544 requests in a move and a drain got no reply within 2 s. That is 10.90.

A second reader checked every test that had changed. One had become looser in time, and was put right. Three are justified but not as strict: that of 9.101 asks what Redis gives, the simulated operator gives up fewer folders,
and a clone whose source is dropped may take its command's patience to fail.

## The twelfth audit: 851836b

Three new testers tried 851836b, and one of them repeated the audit first. Each seed ran once, two at a time, at a load average of up to 100 on 32 cores.

| seed | run | requests | faults | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 11001 | saved check, unchanged | 178,418 | 75 | 67 | 12 | none |
| 11002 | | 238,190 | 83 | 65 | 14 | none |
| 11003 | `--crowded` | 250,210 | 80 | 65 | 14 | none |
| 11004 | from 0.2 | 262,119 | 61 | 67 | 10 | W21: bug 2.4. C3: probably [11.4](bugs/11.4-a-spare-of-unknown-age.md), which has the same symptom |

No run checked B6, B11, S17, P11, C5, T2, T5 or T6. The testers' own cases found seventeen bugs, of which two had one cause. One of them, 11.2, could undo a confirmed write.

### After the fixes

Someone else repeated it on 6a588b0. Each seed ran once, side by side, at a load average of 40 to 80.

| seed | run | requests | faults | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 11101 | saved check, unchanged | 131,513 | 69 | 67 | 12 | none |
| 11102 | | 232,606 | 79 | 66 | 13 | none |
| 11103 | `--crowded` | 207,144 | 78 | 64 | 15 | none |
| 11104 | from 0.2 | 248,474 | 83 | 68 | 11 | S9 as the saved list words it, though the judge excuses it: bug 9.14 |

Of 159 cases, 158 held. That of 4.5 was not ready. Five testers of the fixes found sixteen more faults, seven of them caused by those fixes. What mended them came after this audit.

## The thirteenth audit: format 4

Someone who wrote none of the fixes ran each seed once, two at a time, at a load average of 45 to 70 on 32 cores.

| seed | program | run | requests | faults | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 13001 | a989d78 | before the new drills | 246,378 | 92 | 69 | 10 | none |
| 13002 | a989d78 | likewise, from 0.3 | 273,718 | 97 | 70 | 9 | none |
| 13003 | 3db500a | the new drills alone | 56,477 | 6 | 37 | 54 | none. It was cut short: a drill gave `db show` a flag that it lacks |
| 13004 | 3db500a | the rest of them, and a storm of paused machines | 52,950 | 22 | 54 | 37 | none |
| 13005 | 0.3 | a control, with core files allowed | 21,211 | 6 | 40 | 49 | W26 and P11, as they should be |
| 13006 | 39a6469 | `--crowded` | 335,621 | 115 | 76 | 13 | P3 and P8, for under a second: [12.120](bugs/12.120-a-file-in-a-copy.md) |
| 13007 | 39a6469 | from 0.3 | 336,128 | 132 | 77 | 14 | none |
| 13008 | 3373ea5 | | 325,632 | 96 | 76 | 14 | none |
| 13009 | 3373ea5, with 12.120 mended | `--crowded`, aimed at 12.120: 21 copies put in place | 246,081 | 80 | 58 | 32 | none |
| 13010 | 82ef90d | half as long | 200,828 | 69 | 71 | 19 | none |
| 13101 | 19fc9c7 | | 374,195 | 118 | 77 | 13 | none |
| 13102 | 19fc9c7 | from 0.3 | 404,361 | 132 | 78 | 12 | none |

On a989d78, 155 of the 159 cases of earlier bugs held, and 21 of the 22 for this version's wrong answers. The other five [need an old format](old-formats.md#checks-that-needed-an-old-format).

### What the audit gained

A host can now be paused with its clocks standing still, in a drill and in the storm. In the drill, version 0.3 gave six stale answers to seven commands, and this version none.
Each trial also checks S17, P11, C5, T2, T5 and T6. Of those checks, only P11's has been seen to fail. The list has eleven more promises, of which a trial checks W26 and W27.

B6 and B11 are still checked only in the simulator and by unit tests. The first needs 100,000 slices. For the second, a trial's retries are at most 90 ms apart, and no record has their times.

### Promises that had fallen below the list

On a989d78, `docs/promises.md` called four open bugs limits. Each is a known issue again.

| promise | what the page excused | why that was wrong |
| --- | --- | --- |
| B4 | workers that slow down, and bursts on large collections | That is bug 8.52. |
| B7 | nothing, but the test of 10.60 had an easier wave | The old wave still wasted 2.06%, and the new one 1.96%. |
| B10 | a peak of 4.5 near a change of interval | Nothing shows that no scheduler does better. |
| B10 | peaks of 3 to 7 through repeated outages | Some history must pass 2.1, but those figures are not the least. |

A log that was set aside was also deleted after N/4, though it could be a lone replica's only copy. It is now [kept](bugs/12.40-a-log-that-is-set-aside.md).

What stays below the list is deliberate. [The last four have their reasons](limits-of-the-promises.md):

- W25: an upgrade from 0.1 or 0.2 needs a stop.
- S6: a database with one replica needs etcd.
- B4: on slow disks and links, deadlines are promised from an interval of 20 minutes.
- B4: five waves in a row may make a rewrite 0.1 N late.
- C5: a `purged_through` that goes by one machine's clock is unknown after a reboot.
- P1: what can't be divided of a damaged log stays while it may be a replica's only copy.

### The tests that went with formats 1 and 2

The audit and the fault run lost no check, and several excuses. Their backups now pass `--yes`, so they never meet the refusal of a repeat.
One removed test covered a rule that is still there: a worker that has timed no job is taken to run at its cap. It is back.
Most tests run at the newest format, so format 3 is now covered mainly by the simulation and the runs from 0.3.

## The fourteenth audit: the archive and the hot paths

Someone who wrote none of these features ran it, at a load average of 60 to 150 on 32 cores. A short run has the storm and the calm, and no aimed drills or safeguards.

| seed | program | run | requests | faults | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 14000 | a30ff51 | before the new clients | 343,273 | 116 | 77 | 13 | none |
| 14001 | a30ff51 | likewise, from 0.3 | 323,334 | 105 | 76 | 14 | none |
| 14002 | a30ff51 | short. It was cut shorter: the new client misread `usage --json` | 105,162 | 16 | | | C3: [15.100](bugs/15.100-a-repeated-restore.md) |
| 14003 | a30ff51 | | 289,294 | 109 | 82 | 16 | none |
| 14004 | 1ea8ccd | short, from 0.3 | 118,795 | 65 | 62 | 35 | C7: a database got no snapshot |
| 14004 | 1ea8ccd | the same, to record what `archive show` said | 117,616 | 72 | 62 | 35 | C7 again |
| 14004 | 3142f9e, with 15.100 mended | short, from 0.3 | 124,883 | 73 | 63 | 35 | none |
| 14005 | likewise | short, with 30 s of drills | 116,282 | 39 | 64 | 34 | none |

In 14002 the repeated restore had also lost its `--at`, which was the audit's mistake. It now repeats the same command, which failed in the same way by hand.
In 14004, `db set` of any other setting had taken the database out of the archive, as `--no-archive` does. Commit bb0b979 mends that. Seed 14003 missed it, since nothing checks
that a database stays archived after its first snapshot.

The list has eight more promises, and the 79 saved ones are unchanged. A trial checks six of the eight: W32, W33, C7, C8, P14 and T8. The four new verdicts each notice a forgery.
B6 and B11 are still checked only in the simulator and by unit tests.

Two full runs then met request rounds, the new cold reads and the new replay, at 82c26c1. Neither broke a promise. Seed 14100 had 340,745 requests and 108 faults, with 83 held and 15 not checked.
Seed 14101, from 0.3, had 355,128 and 119, with 85 held and 13 not checked.

## The fifteenth audit: partitions, rewinds and live imports

Someone who wrote none of the system ran it, at a load average of 65 to 95 on 32 cores. A short run has only the storm and the calm.

| seed | program | run | requests | faults | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 14300 | be28c8a8 | before the new checks; cut short | 365,034 | 91 | 81 | 19 | none |
| 14301 | be28c8a8 | short; cut short | 73,613 | 37 | | | C11 |
| 14302 | be28c8a8 | short; cut short | 137,385 | 36 | 64 | 39 | C11, and B11 by the audit's mistake |
| 14303 | 2899c032 | | 273,138 | 79 | 87 | 17 | C11 |
| 14304 | 2899c032 | short, from 0.3 | 93,551 | 61 | 69 | 35 | C11 |
| 14305 | 55c69e92 | from 0.3 | 255,759 | 97 | 83 | 16 | B4, B5, B9, P1, P2, P8: [16.161](bugs/16.161-late-rewrites-in-the-audit.md) |
| 14306 | 54a65a34 | `--crowded` | 374,780 | 98 | 91 | 14 | none |
| 14305 | 77973ae5 | short, to look for 16.161 | 107,796 | 37 | 68 | 37 | none |
| 14305 | 77973ae5 | from 0.3, likewise. Nothing had been mended, so this does not clear it | 328,423 | 118 | 89 | 16 | none |
| 14307 | 77973ae5 | | 371,678 | 98 | 91 | 14 | none |

- The first three stopped before their last power loss, since the audit took the archive's new folder of marks for a file.
- C11 was bug 16.160. With `--every 1s`, a restore of partitions went to a mark up to 2.1 s early, once with no fault. Marks now come twice as often, and a time that has none is refused.
- In 14302, every database was due within seconds, so its retries were at most 90 ms apart and looked like a herd. The check now lengthens the interval first.

### What the audit gained

The list has five more promises, C10 to C13 and W42, and a trial checks them all. It also checks B11, for the jobs of purges. Each of those verdicts notices a forged record.
C7 accepted any moment before `--at`, and any gap. Now the moment must be within 0.2 s, and a gap needs a fault near it. The splitting tenant must end with the partitions that were asked for.

A trial still can't check B6. `neap simulate examples/harbor.json --seed 14300` peaks at 1.01 times the average once it has converged.
Nor does it check cluster clients, refusals in an overload, a store that fails, or the settings after a rewind or a lost site.

The 79 saved promises are unchanged. Beyond [the limits that were known](#promises-that-had-fallen-below-the-list), `docs/promises.md` is narrower only for new features:
in a live import an expiry counts from the source's delete (P1), and with partitions a pipeline keeps its order only within a slot, and `KEYS` and `RANGE` are not one moment (W4, W12).

### Changes to existing tests

| test | verdict |
| --- | --- |
| `test_a_lost_catalog_is_rebuilt_under_writes` pinned every primary | Weaker: it no longer had an unpinned database. It now evens out the primaries, and pins none. |
| `decrypted` in `test_archive.py` skipped an object that was renamed meanwhile | Weaker. It now reads the folder again. |
| `SlowStore.HoldsUpNoPurgeWhileItTakesAReservation` looks for files after 12 s, not 2 | As strict: an upload now takes two requests, and so would arrive later. |
| `SlowWorkers.ThatWereFastBefore…` starts from up to 6 slices, not 1 | Stricter: no rewrite may be late. The rule that cuts ahead gives 24 MiB five or six slices. |
| `ShortRetention.TheAdviceComesDown…` starts from 1.25 times the load, not 4 | Weaker alone, but `EvenFromFourTimesTheLoad` keeps every old assertion, on a quarter of the data. |
| The simulated operator follows the advice of `db drop --set-aside`, and `Keep` clears a doomed name | As strict. No loss of a kept database is accepted, and a later import of that name is now compared, not dropped. |

## The sixteenth audit: fields that expire, and the shorter manual

Someone who wrote none of the system ran the last two seeds, once each, on 32 cores. The first ran beside CI, and the second on a quiet machine. Both ran under `nice -n -5`, so they don't test starved nodes, and don't clear [16.161](bugs/16.161-late-rewrites-in-the-audit.md).
The first three were earlier runs by others, and only their verdicts were handed on.

| seed | program | run | load average | requests | faults | held | not checked | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 14400 | b7b80126 | | | 363,000 | | | | B3, W2, W4, W14: [16.103](bugs/16.103-a-block-with-only-its-first-command.md), since mended |
| 14401 | not noted | from 0.3 | | | | 92 | | none |
| 14402 | 1483aea | | | | | 89 | | none |
| 14501 | 931afc9a | from 0.3 | 43 to 59 | 341,739 | 110 | 91 | 14 | none |
| 14502 | 4b1a01dc | | 3 to 10 | 449,639 | 107 | 92 | 21 | none |

### The list

The 79 saved promises are unchanged. After seed 14501 the list gained eight, which have no verdicts of their own and so count as not checked.
A trial covers three of them under older ids: a hash that ends with its last field (W43, under W7), the purge of expired fields (P16, under P1), and a rewind's undo (C14, under C12).
Only tests and benchmarks cover `accept-loss` after a split, small databases on a full disk, overload, a crowd over TLS and a starved machine (W44, S20 to S23).

Since 1483aea, `docs/promises.md` has lost no promise, and two excuses: for a rewind's undo, and for the archive after a rebuilt catalog. It has two new limits, and neither falls below the saved list:

- A cluster client needs a current map. The saved list has no partitions.
- One machine [can't detect](bugs/12.64-a-fast-clock-that-stood-still.md) a fast clock that then stands still (P3). The saved list's faults leave out clocks that stand still.

The [six older limits](#promises-that-had-fallen-below-the-list) are still below the saved wording. So are the [open bugs](../docs/known-issues.md) that break B4, B7, B10, S1 and S9.
Two more were found by others meanwhile, and no trial reaches them: 17.120 breaks S12 and T5, and 17.101 breaks S10 and P14.

### Tests that shrank since c50e703

| test | verdict |
| --- | --- |
| `test_upgrade.py` | Only live upgrades from 0.1 and 0.2 went, with an expected failure at format 2. The rest now starts from 0.3, and is stricter: an old node on an empty folder must exit. |
| `one_way_test` | Three cases were for formats 1 and 2. Two expected failures pass, and stay as such at format 3. **Weaker:** that of 10.23, at an interval of 8 s, became a passing test at 20 minutes. |
| `crowded_test` | Two cases were for format 1. **Weaker:** the expected failures of 6.12 and 10.65 moved from 8 s to 20 minutes in the same way. The second now lets 20 writes be held back, and nothing keeps its old bound of 3 N on lateness at 8 s. |
| the clock tests of `tests/admin` | 55 cases became 65, in three files. Three were for format 2, two expected failures pass, and one case moved to format 3. **Weaker:** the expected failures of 10.89 and 12.64 now assert the limit instead, with the same faults. Both limits have a sound argument. |
| `wary_clock_test` | Moved, with every assertion, to `OwnClock.GivesBothReadingsUntilAStepHasLasted`. |
| `pool_test` | Two cases were for format 1's messages, which have gone. |
| `failover_test` | Three cases were for format 2. Each has a twin at the newest format. |
| `folders_test` | One case was for format 1. |
| `insight/retention_test` | One expected failure was for format 2, and another passes. The old cases keep the old cap on the pool, though a larger one may now be advised. As strict. |
| `test_schedule_limits.py` | Mostly stricter: each known miss has a ceiling. **Weaker:** five waves may be 0.1 N late, not 0.05, unless the pool is 2.6 times the load. The aim for 30% of a fleet's catch-up went from 0.2 N to 0.28 N, and is still missed. |
| `slow_workers_test` | Stricter: the expected failure of 8.52 passes with the same load and bound, and has two more cases. |
| `MissedSplitTest.TheFollowerStandsInForBothHalves` | Stricter: the expected failure of 16.125 passes, and it checks every key, the other hosts' return and a purge. |
| the drill's check of phases | As strict. It adds the families that appear under traffic, but a phase that was noted first always wins, and the end must match exactly. |

Every case that became weaker was an expected failure that turned into a stated limit or got a lower aim. None of those was mended.
