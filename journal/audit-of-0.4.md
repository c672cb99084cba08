# An audit of 0.4

A model that had written none of Neap checked 41716b6 against the 145 promises of its brief and its manual. The machine's load was over 100, on 32 cores.
**54 held, 53 were broken and 38 are unchecked.** "Broken" means that it failed on real processes. Bold ids were new.

## The records

| run | what | result |
| --- | --- | --- |
| `tools.check.promises`, seeds 2101, 2102, and 2103 upgrading from 0.3 (the "trials") | 841,208 requests, 29 million reads in floods, 323 faults | 76 of its 90 held in each, and none broke |
| a load with hard faults aimed at primaries: seeds 2111 (2 replicas), 2112 (4), 2113 (3, clock steps), 2116 (1), 2118 (2, with 15 emptied or rolled-back disks) | about 625,000 appends and reads, beside locks, queues, `WATCH` and messages; kills, pauses, one-way cuts, delays, moves | nothing lost, doubled, stale or out of order. In 2116, nine reads got a lock up to 2.7 s after its end. That run stopped an only clock, which is excused; they were not traced to it |
| the same with gentle ones: 2114 (5), 2115 (2), 2117 (1) | about 280,000; moves, drains, new families, and SIGTERM with 5 | none failed through another host, but with one replica `--add-family` twice gave `outcome unknown`, probably for 20.45's reason |
| power cuts | 23 cuts under load, and more after commands, on real ext4 | held |
| reads during a stalled commit | 30 kinds of write, flushed and not, against 78 reads | none of 3,116 early replies showed an uncommitted write |
| the known bugs' cases | all 50 of part A, and 28 of B and C | all 78 fail |
| fixed bugs' cases | 21 | all hold |

## Verdicts

| id | promise | verdict | evidence |
| --- | --- | --- | --- |
| B1 | An acknowledged write survives any crash, pause or partition, even mid-compaction. | broken | 20.12 (accept-loss, then a lost catalog). It held in 3 of 3 trials |
| B2 | A failed or cut-off compaction loses and duplicates nothing. | held | checked in 3 of 3 trials; seed 2101: 2580 operations, 31929 increments, 6 faults |
| B3 | Reads give the latest acknowledged value, before, during and after compaction. | broken | 20.12. It held in 3 of 3 trials |
| B4 | Every file is rewritten within 1.05 N + 5 s, unless the pool refuses. | broken | 20.54. It held in 3 of 3 trials |
| B5 | A refused rewrite is retried, never dropped. | held | checked in 3 of 3 trials; seed 2101: 55 refusals, 6 faults |
| B6 | Converged peak demand is within 1.15 times the average. | unchecked | not exercised |
| B7 | Converged waste is under 2%. | unchecked | idle fleets held in the trials; known bug 10.60 was not run |
| B8 | Phases survive restart, failover, move, clone, backup and restore. | held | checked in 3 of 3 trials; seed 2101: 3241 readings, 34 readings of copies, 60 idle databases on their phases after all were loaded at once, 60 idle databases on their phases after a power loss |
| B9 | Each interval's rewrites purge deleted and expired data. | broken | 20.54, 20.55. It held in 3 of 3 trials |
| B10 | After a power loss or pause, the peak stays within twice the average (2.1 through twelve outages). | unchecked | 60 databases with no herd held; known bugs 7.13 and 7.14 were not run |
| B11 | Engines refused together don't retry together. | unchecked | not exercised |
| B12 | Each family steers by fractions toward its own stable phase, only earlier, with no talk between engines. | held | checked in 3 of 3 trials; seed 2101: 60 idle databases on their phases after all were loaded at once, 60 idle databases on their phases after a power loss |
| B13 | A lined-up or wave-hit fleet converges within six intervals. | unchecked | a lined-up fleet of 60 held; waves were not tried |
| B14 | Five waves, 1.5 N apart, waste under 2% on average, with lateness within 0.1 N. | unchecked | not exercised |
| B15 | After an outage of d intervals, lateness is within (0.05 + 1.5 d) N + 5 s. | unchecked | not exercised |
| B16 | The pool that `status` advises keeps deadlines, and catches up within 0.6 N. | broken | 20.57 |
| B17 | `pool pause` holds periodic rewrites but not merges; `--worker-rate` caps even running jobs. | broken | 20.59 |
| B18 | Rewrites avoid office hours; hours that the pool can't afford are refused. | broken | 20.58 |
| W1 | An acknowledged write is fsynced on every in-sync replica, at least two. | held | checked in 3 of 3 trials; seed 2101: 2580 operations, 10 faults |
| W2 | Commands are linearizable through any host, with Redis 7.0's replies. | broken | **21.6**; 20.5 to 20.7. It held in 3 of 3 trials |
| W3 | `MULTI` is atomic, across families too. | held | checked in 3 of 3 trials; seed 2101: 24950 operations |
| W4 | A connection's commands take effect in order. | held | checked in 3 of 3 trials; seed 2101: 78709 operations, 1 probes |
| W5 | A write applies at most once: after `outcome unknown`, already or never; after other errors, never. | held | checked in 3 of 3 trials; seed 2101: 303 operations refused, 1214 operations lost, 121 operations unknown, 31929 increments |
| W6 | A failed job's output goes within N/4, or at its host's next start. | held | checked in 3 of 3 trials; seed 2101: 123193 run files watched |
| W7 | A key expires neither early nor twice, within 0.2 s. | broken | 20.15 to 20.18; **21.1**. It held in 3 of 3 trials |
| W8 | Damaged bytes are never served. | held | checked in 3 of 3 trials; seed 2101: 1 probes, 5 faults |
| W13 | A large write applies wholly or not at all. | held | checked in 3 of 3 trials; seed 2101: 2979 operations |
| W17 | Reads at desks are as fresh as any. | held | checked in 3 of 3 trials; seed 2101: 9142748 reads in floods, 3150003 reads at desks, 169660 reads at desks that load opened |
| W20 | One wrong clock expires nothing early; a new TTL may be a minute long. | held | checked in 3 of 3 trials; seed 2101: 880 looks at expiring keys, 2 faults |
| W22 | One emptied or rolled-back disk loses no write. | held | checked in 3 of 3 trials; seed 2101: 1 probes, 3 faults |
| W23 | A host refuses, unchanged, another's or a later version's folder; of namesakes only the later leads. | unchecked | not exercised |
| W26 | A pause with stopped clocks causes no stale answer or lost write. | broken | 20.15 to 20.18 (expiry only; no stale value or lost write). It held in 3 of 3 trials |
| W27 | No key is served over 0.2 s after its end. | broken | **21.1**; 20.15 to 20.18, 12.81. It held in 3 of 3 trials |
| W28 | `DBSIZE` and `INFO keyspace` count one moment; a write that uses the time takes effect then. | broken | 20.8, 20.9 |
| W29 | Once an only clock is right again, so are expiries; expired keys stay gone. | held | the case of 12.4 |
| W30 | With one replica, two starts of a host never both serve. | held | the case of 1.15 |
| W9 | `EXEC` never commits after a watched key was written, even across failover. | held | checked in 3 of 3 trials; seed 2101: 8237 operations, 2 probes |
| W10 | A script is one transaction; raising an error keeps its earlier writes. | held | checked in 3 of 3 trials; seed 2101: 11764 operations |
| W11 | Loaded scripts survive failovers, clones and backups. | held | checked in 3 of 3 trials; seed 2101: 5816 operations, 12 probes |
| W12 | `RANGE` and `KEYS` show one moment; `DELRANGE` and `FLUSHDB` remove exactly what they cover. | held | checked in 3 of 3 trials; seed 2101: 7678 operations |
| W14 | Collections and stream groups behave as in Redis at any size. | held | checked in 3 of 3 trials; seed 2101: 114554 operations |
| W15 | A blocking pop takes each element once, losing none without `outcome unknown`. | held | checked in 3 of 3 trials; seed 2101: 3624 operations |
| W16 | Committed messages reach subscribers everywhere, in order, with no silent gap, through failovers up to 30 s. | broken | 12.62. It held in 3 of 3 trials |
| W18 | `SCAN` gives keys in order, each at most once. | held | checked in 3 of 3 trials; seed 2101: 8 probes |
| W19 | `RENAME`, `COPY` and `MOVE` carry any whole value with its TTL. | held | checked in 3 of 3 trials; seed 2101: 9093 operations |
| W21 | A family's default and longest TTL apply to every write, which renews only the family's. | held | checked in 3 of 3 trials; seed 2101: 2 probes |
| W32 | Every listed command gives Redis 7.0's replies and errors, in RESP2 and RESP3, but for the listed differences. | broken | 20.5 to 20.7, 20.10, 20.25 |
| W33 | `HSCAN`, `SSCAN` and `ZSCAN` cursors work anywhere, for ever; a foreign `SCAN` cursor gets an error. | broken | 20.24 |
| W34 | Deleting, expiring or renaming a collection, or using one field, costs the same at any size; queues never slow. | broken | 14.3 |
| W35 | A blocked client gets a push that expires at once, or `TRYAGAIN`; with no primary, never a null. | broken | 11.102 |
| W36 | A script past a limit stops, even under `pcall`, changing nothing; unknown `#!lua` flags are refused. | unchecked | only unknown flags were tried (12.9), and held |
| W37 | `CLIENT LIST` is complete or says `incomplete=1`; `XINFO GROUPS` gives exact `lag`; `WAIT` counts in-sync backups. | broken | 20.4, 12.13 |
| W38 | `TRYAGAIN` to `SELECT`, `AUTH` or `EXEC` never sends later commands to the wrong family. | broken | 20.23 |
| W39 | A closed client's delayed writes never undo newer ones. | held | four cases of 2.1. Bug 15.80, after a standstill, was not run |
| W40 | With the listed settings, each named client applies no write twice. | broken | 20.3 |
| W41 | Celery, RQ, BullMQ, django-redis, `limits` and redis-py's `Lock` work through failover. | unchecked | not exercised |
| W42 | At its quota a database refuses growth, but reads, deletes and drains queues. | broken | 14.1, 20.60 |
| S1 | A killed host's databases serve in about 0.5 s (300 replicas), or 2.3 s (3,000). | unchecked | with a few replicas it held (0.06 to 0.23 s); 300 and 3,000 were not tried, nor known bugs 13.2 and 8.20 |
| S2 | After a freeze or cut, within 1.5 s. | broken | 20.50. It held in 3 of 3 trials |
| S3 | Writes stop waiting for a much slower host in about 5 s. | broken | **21.2, 21.3, 21.4, 21.5, 21.7, 21.8**; 20.47. It held in 3 of 3 trials |
| S4 | A failed disk affects only its own replicas. | unchecked | it held in the trials; known bug 10.22 was not run |
| S5 | A move, drain or SIGTERM fails no request through another host; writes pause about 0.2 s. | broken | 20.45, 20.46. It held in 3 of 3 trials |
| S6 | With etcd down, reads, writes and rewrites continue (one replica now excepted). | broken | **21.9**. It held in 3 of 3 trials |
| S7 | With no pool, only heavy writers are slowed. | held | checked in 3 of 3 trials; seed 2101: 1 probes |
| S8 | A full disk loses nothing, and takes reads and deletes. | held | checked in 3 of 3 trials; seed 2101: 1 probes, 2 faults |
| S9 | Once faults stop, up to 24,000 databases serve unaided within 20 s. | broken | 20.36, 20.44. It held in 3 of 3 trials |
| S12 | Faults crash or hang no node; SIGTERM ends one in order. | broken | 20.38. It held in 3 of 3 trials |
| S13 | A host away for `--replace-after` is replaced. | held | checked in 3 of 3 trials; seed 2101: 1 probes |
| S14 | Damaged or missing copies are mended unaided, until `db verify` passes. | held | checked in 3 of 3 trials; seed 2101: 40 probes |
| S16 | Blocked clients wait through failover; `SENTINEL` leads stock clients to the primary. | held | checked in 3 of 3 trials; seed 2101: 1 probes |
| S17 | Once writes stop, files hold under twice the live data, and full disks recover. | unchecked | the first half held in the trials; known bug 7.13 was not run |
| S18 | A minority of emptied etcd members rejoin unaided. | broken | 20.37. It held in 2 of 3 trials |
| S19 | After a disk stalls, its databases serve within 4.5 s. | held | checked in 2 of 3 trials; seed 2101: 1 times, the last in 3.37 s, 2 probes |
| S20 | Replicas spread over zones and machines; new hosts get their share; nothing moves while most are silent. | unchecked | not exercised |
| S21 | Hosts and workers keep within their stated memory. | broken | 20.33 |
| S22 | A bulk load slows rather than fails. | broken | 20.35 |
| P1 | 1.05 N + 5 s after a delete, overwrite or expiry, no node's file has the value or deleted name. | broken | 20.54, 12.40. It held in 3 of 3 trials |
| P2 | What an outage made overdue goes within 0.6 N + 5 s of the return. | held | checked in 3 of 3 trials; seed 2101: 16916 markers that had been seen on disk |
| P3 | `purged_through` never claims too much. | broken | 12.64. It held in 3 of 3 trials |
| P4 | When `db purge --wait` returns, earlier deletes have left every replica. | broken | 20.39 (it never returns; no false claim). It held in 3 of 3 trials |
| P5 | When `db drop` returns, only the hosts it names hold the database. | held | checked in 3 of 3 trials; seed 2101: 48 markers that had been seen on disk |
| P6 | Purges and drops finish without the command watching. | held | checked in 3 of 3 trials; seed 2101: 48 markers that had been seen on disk |
| P7 | Logs and metrics hold no keys, values or passwords. | held | checked in 3 of 3 trials; seed 2101: 7 probes |
| P8 | Purging covers collections' members. | broken | 20.54, 20.55. It held in 3 of 3 trials |
| P9 | It covers flushed scripts, and messages after 30 s. | held | checked in 3 of 3 trials; seed 2101: 134 markers that had been seen on disk |
| P10 | Purges and receipts name the hosts, folders, clones and backups they missed. | held | checked in 3 of 3 trials; seed 2101: 6 probes |
| P11 | Nodes leave no core files unless `dumpable`. | held | checked in 3 of 3 trials; seed 2101: 2 probes |
| P12 | Purges name each unread folder that once held the database, and a copied folder's original. | held | the cases of 12.8 and 9.20 |
| P13 | `purged_through` is unknown when its only clock can't be checked. | held | two cases of 9.303; but see 12.64 under P3 |
| P14 | A receipt verifies with only `ca.pem`, by Neap or OpenSSL; an altered one fails. | unchecked | only added text was tried (4.6), and held |
| P15 | "Every copy" is said only when known; otherwise what is unknown, and since when. | broken | 12.41, 20.27 |
| P16 | A set-aside log stays while needed; undamaged, it delays neighbours' purges only N/4. | broken | 12.40 |
| C1 | A copy is one moment of all families, with every earlier acknowledged write. | held | checked in 3 of 3 trials; seed 2101: 199 operations, 12 probes |
| C2 | A damaged backup is refused, naming the file and changing nothing. | held | checked in 3 of 3 trials; seed 2101: 1 probes |
| C3 | A long command survives any node's death; rerunning finishes it. | held | checked in 3 of 3 trials; seed 2101: 28 probes |
| C4 | A cut-off backup leaves the previous one whole. | held | checked in 2 of 3 trials; seed 2102: 3 probes |
| C5 | `purged_through` survives restart, move, clone, backup and restore. | held | checked in 3 of 3 trials; seed 2101: 4 probes |
| C6 | A backup that would destroy over half of the last asks, or exits 1 unchanged. | broken | 20.1, 12.20 |
| C7 | Copies keep settings and families, and clones the password; `--from` gives new phases. | unchecked | not exercised |
| C8 | A slow copy delays no purge; files kept for it are encrypted. | unchecked | not exercised |
| C9 | A backup's folder refuses other databases, even namesakes. | unchecked | not exercised |
| C10 | Repeating a finished clone or restore fails, says so, and sets no password. | broken | 20.2 |
| T1 | A tenant reaches only its own database, `SENTINEL` included. | held | checked in 3 of 3 trials; seed 2101: 5 probes |
| T2 | Only members join or operate; credentials rotate without outage, and old ones are then refused. | held | checked in 3 of 3 trials; seed 2101: 9 probes |
| T3 | An old password's connections end within 5 s of its overlap, everywhere. | broken | 20.20 to 20.22. It held in 3 of 3 trials |
| T4 | A request past any listed limit gets an error and changes nothing. | held | checked in 3 of 3 trials; seed 2101: 5 probes |
| T5 | No tenant can use up a host's memory, connections, files or time. | broken | **21.10**; 20.33. It held in 3 of 3 trials |
| T6 | Credentials are owner-only, and passwords stored only as salted hashes. | held | checked in 3 of 3 trials; seed 2101: 4 probes |
| T7 | A restore never uses the backup's password, and says which it has. | broken | 20.19 |
| T8 | Links off loopback use TLS by default; etcd's always do. | unchecked | not exercised |
| T9 | Unfinished member handshakes close in 10 s, and clients without `AUTH` in 60 s. | unchecked | not exercised |
| T10 | New certificates apply within seconds; a rotation step is refused while nodes lack the last. | broken | 20.31, 20.40 |
| T11 | `--max-ops` limits operations, weighted as documented. | unchecked | not exercised |
| T12 | Metrics name no tenant; the dashboard needs its secret link; backup folders are owner-only. | unchecked | not exercised |
| T13 | A crowd reconnecting over TLS gets in, without stalling the host. | unchecked | not exercised |
| W25 | A rolling upgrade from the previous release loses nothing, with no outage. | held | checked in 1 of 3 trials; seed 2103: 1 probes |
| W31 | Going back to 0.3 before `--finish` loses nothing; nor does `upgrade --offline` from 0.1 or 0.2. | broken | 20.11 |
| U1 | Down nodes count as old; after `--finish`, 0.3 exits naming the format, changing nothing. | unchecked | not exercised |
| U2 | On format 1 or 2, this version changes nothing and asks for `upgrade --offline`. | unchecked | not exercised |
| U3 | `upgrade --offline` refuses while a node answers, and can be rerun, even on empty etcd. | unchecked | not exercised |
| U4 | Old backups restore, and disks that missed the migration can return. | unchecked | not exercised |
| U5 | Upgrades and restores ask about 0.2's expiries, refuse without an answer, and obey it. | broken | 20.2, 20.14, 2.4 |
| S10 | A lost catalog loses no data; `catalog rebuild` restores records, settings and drains. | broken | 20.21, 20.22, 20.29. It held in 3 of 3 trials |
| W24 | `db salvage` makes unreadable keys absent, never older; `db accept-loss` erases only what it showed. | broken | 20.13. It held in 2 of 3 trials |
| R1 | Salvaged collections are made whole, even if the command dies; until then counts fail. | held | the case of 12.7 |
| R2 | A rebuild freezes or sets aside unproven databases, erasing only proven drops. | broken | 20.12 |
| R3 | A host whose folder is swapped or copied into leaves it, changing nothing more. | held | the case of 1.2 |
| R4 | A leaving replica is erased only after a member has read its own sound copy. | held | two cases of 1.6 |
| R5 | The documented steps for `etcd replace`, moving a host and reassembling a folder work. | broken | 20.42, 20.43 |
| O1 | Commands exit 0, 1 (failure) or 2 (usage), take `--json`, and keep progress on stderr. | broken | 20.52 |
| O2 | Destructive commands ask, or need `--yes`; stalled ones end at `--timeout`, saying why. | unchecked | not exercised |
| O3 | `db create` returns once all serve; a bad or taken name creates nothing. | unchecked | not exercised |
| O4 | A successful change outlasts the catalog; `db set --all` continues past failures, exiting 1. | broken | 20.28 to 20.30 |
| O5 | `db move` pins the primary; `host drain` empties a host, or refuses if too few remain. | unchecked | not exercised |
| O6 | Unexpanded paths, backup URLs and `0.0.0.0` are refused. | unchecked | only unexpanded paths were tried (12.11), and held |
| O7 | The README's, tutorial's and deployment steps work; a failed `up` stops what it started. | unchecked | not exercised |
| O8 | `db verify` fails on damage, a silent replica or differing files. | unchecked | not exercised |
| S11 | `status`, `why` and `doctor` name what stops serving, flushing or purging. | broken | **21.2, 21.7**. It held in 3 of 3 trials |
| S15 | Inspecting commands work with etcd down or empty. | broken | 20.32. It held in 3 of 3 trials |
| M1 | `status` exits 0 if anything answers; `doctor` exits 1 for just the listed problems. | unchecked | not exercised |
| M2 | `kept` means every holder answered and none is late; unknowns are `null`, partial sums `at least`. | broken | 20.57 |
| M3 | Pool load, catch-up ends, `forecast`, `rewrites` and `bytes` match their definitions. | unchecked | not exercised |
| M4 | Each listed metric and alert, and `/ready`, means what is said. | unchecked | not exercised |
| M5 | The dashboard greys figures 8 s old, keeps missed deadlines, and lists databases at quota. | unchecked | not exercised |
| M6 | Logs are JSON lines, and never block a node. | unchecked | not exercised |
