# What versions 0.2 and 0.3 changed, in full

The [changelog](../CHANGELOG.md) has only what users must do or will notice. This is the whole list, as it was written then: a "backup" is often a follower.

## 0.3

Released as commit c50e703, with format 3. It only fixes bugs. [Known issues](../docs/known-issues.md) lists those that are left, and [the journal](README.md#bugs) has the cause and cost of each fix.
`GET` and `SET` are [as fast as before](cost-of-the-fixes.md), within the noise, and a small script is 8 to 16% slower.

**To upgrade** from 0.1 or 0.2, restart each node on the new version, and then run `neap upgrade --finish`. Until then any node can go back, and
whatever is marked *format 3* waits. Afterwards an older release refuses its folder, and counts as down.

### What you may have to change

| if you | then |
| --- | --- |
| replace a host's disk | Restart the host once with `--give-up-folder ID`. Until then purges, receipts and `doctor` name the old folder. |
| mount, move or link a folder under a running host | The host exits, and must be started again. It used to overwrite the newcomer. |
| give a host, `db backup`, `neap up` or `neap init` a folder with other files | It refuses if it would replace or remove one. A comma in a `dir` that does not exist is refused too. |
| start a host that has a database's only replica on another machine, and can't stop it with SIGTERM first | It waits, even at the same address. Start it with the `--stopped-at` that its log gives. |
| copy files into a running host's folder | The host exits, and refuses that folder until you [decide](../docs/disks.md#files-that-are-copied-in). It used to overwrite them. |
| run `catalog rebuild` with a host away | No database can be created until it is back, or you give `--accept-loss`. That covers only silent hosts; a database that a host answers without needs `--revive NAME`. |
| change the cluster's or the pool's settings while the catalog is lost | Rebuild it first, with every host up or with `--accept-loss`. |
| change those settings, or drain, undrain or remove a host, while every host is down | The change is made, but after 10 s the command exits 1, since only etcd has it. |
| script `db set`, `db purge` or `db drop` | They exit 1 if the primary, or every in-sync host, has not heard of the change. It stays recorded. |
| repeat a clone, a restore or `create --from` | It fails if the copy or its source has changed, even in a family, a TTL or a limit, and then sets no password. Use `db set --generate-password`. |
| need `db salvage` on a database with several copies, or for members of collections | Finish the upgrade first, so that it can use every copy and mend what is left. |
| keep a long-lived collection in a family with a TTL | An expiry from before format 3 counts as your own, and runs out once. `PERSIST` gives the key its family's TTL again. |
| send `AUTH` for another database | The family's number stays, as in Redis. If that database lacks it, `SELECT` first. |
| subscribe | Reconnect when the connection closes. That now happens where messages used to be lost in silence, as after an outage of over half a minute. A `SUBSCRIBE` during an outage now waits, where it got `TRYAGAIN`. |
| run `db purge`, or set a password with `--overlap`, while most hosts are down | They wait until the hosts of two machines agree on the time, unless the database's primary can tell `db purge`. |
| send `TIME` | It now needs a primary. |
| pass receipts on by mail | `receipt verify` refuses any text outside the signed part. |

### Lost data

- A disk that was mounted late, a folder that was linked into place, or files that were copied in, were overwritten. A host forgot a folder that it no longer found, also in a lost catalog, which could later outvote current copies.
- `db accept-loss` erased what it had not shown, and stayed in force after it failed. Repair, a move or a drain could erase the last copy; they now wait for a better one.
- `catalog rebuild` could let a stale record erase a database, revive a dropped one, or undo a new password. One that had stalled could revive a database that was dropped meanwhile. It lost drains, removals and settings; those that it misses while hosts are away are put back by the next (*format 3*). `--set-aside` could erase a frozen database.
- A write could be lost, or a deleted key come back, while a damaged file was being repaired. Slices that this left overlapping are pulled apart. Until a slice has been rewritten at format 3, its keys can't be read or flushed beside a file that can't be opened.
- A replica that had been replaced could erase the last sound copy of a file. A member now reads its own copy first, so a move or a drain takes one reading of the database longer.
- A file that is damaged on every replica is mended from the copies' sound parts, with no operator. `db salvage` keeps every block that any replica has, even a former one, and leaves each collection whole, with its type and sound members.
- With etcd down, a search for a name could prefer a dropped database to the one that had its name now.
- A backup beside `db set --add-family` could not be restored. Each backup is now checked before it replaces the last.
- A copy of a host's folder and its original could both serve. A primary that restarts at once now waits up to 0.2 s longer. After a freeze, an only replica first asks etcd, for up to 2 s.
- A dropped database whose hosts had not heard of the drop could serve beside a new one of its name, and its writes were lost. The name is now free only once one has heard, or all have been removed, also after a catalog rebuild.
- Writes of a client that had gone were run when a stalled host woke.
- A key could expire early: by a tenth of a primary's pause, or by the gap between two clocks if a third returned during its write. `PTTL` can now show a few milliseconds more than was set while heartbeats are slow.
- One wrong clock counted twice if its machine ran two hosts, or a host and the operator's command. Keys then expired early, `db purge` left recent deletions or never stopped rewriting, and lateness was hidden.
- After a database's only clock was set back, a `db purge` that found no primary purged nothing, and later counted as done (*format 3*, or `--wait`).
- `db purge --wait` could leave the name of a key that was deleted in the last 50 ms. Two `db create --from` at once could both print a password. After a catalog rebuild, a repeated restore could report a backup that it had not used.
- `db salvage` failed if the primary changed, and its repeat said that nothing had changed although keys were gone.
- `EXPIRE ... NX` never set a TTL in a family that has one.
- A family's TTL ended new keys under a slow clock, and did not start again with a write to a collection (*format 3*).
- Before `upgrade --finish` from 0.1, a write whose outcome was unknown could undo the next. Until then a forwarded write costs one more round trip.

### Wrong answers

- A subscriber hears just the messages between its confirmations, or is disconnected. A quiet channel does not suffer for a busy one, and a copy does not inherit subscribers (*format 3*).
- `EXEC` aborts after any refused `WATCH`, an `AUTH` to another database or a malformed subcommand. It changes nothing if a limit stops one of its writes. A block that is sent again after `TRYAGAIN` keeps its watches.
- A member that is removed from a sorted set or a stream during `db salvage` does not come back (*format 3*).
- A new family serves open connections at once, and `SCAN` works in it. `PERSIST` does not escape a longest TTL.
- These now answer as Redis does: ranges by member, small stream `LIMIT`s, blocked clients, random members and keys, and scripts' values and cursors. A script in use is kept.
- Writes that were pipelined behind a refused `EXEC` went to the old family, if its block had a `SELECT`.
- One refused command does not refuse its pipeline, and idle blocked clients don't use up `--max-ops`.
- Before `upgrade --finish` from 0.1, `db create --from` could give a database its template's password in place of its own.
- A key whose write was slow or kept waiting expired early by as much. A listing could show a key as expired that a write then renewed.
- A script that passes any limit changes nothing, even under `pcall`. Clients that are blocked on a stream get an entry before it can be trimmed or deleted, on several streams and beside several producers too.
  A group's consumers get entries in the order that they began to wait. One that has timed out or hung up holds nobody up (*format 3*).
  A push is not lost to a removal that was waiting behind a script, or behind clients whose host has frozen. A consumer whose stream is deleted gets `UNBLOCKED` (*format 3*).
- Intersections and differences of sets of 600,000 members are answered. `XGROUP SETID` takes `-` and `+`. A script can call `INFO`, and turn a cursor of `HSCAN` into a number and back.
- A host that is cut off names no primary to Sentinel clients, and does not tell a blocked client that nothing came.
- A pause of the host does not count against a script's second. A slow error does not refuse the writes of a client that has only stopped sending.
- At a backup that can't reach etcd, an ended password could still subscribe, and the new one was called wrong.
- Commands behind an `AUTH` that got `TRYAGAIN`, or a `SELECT` in an `EXEC` of unknown outcome, went to the old database or family. The connection is now closed.
- A SIGTERM fails no read-only script that another host forwards.
- A catalog rebuild does not bring back a dropped database from hosts that had been removed, or overruled by `accept-loss` (*format 3*). Nor does one that stalls through a second loss of the catalog.
- `etcd replace` and `init` give new credentials to a machine that is used again.
- A clone whose source has been dropped fails within seconds, and says what to do. A restore's progress no longer passes the backup's size.
- `db salvage` no longer fails while a damaged slice is being rewritten. The receipt of a dropped database names a clone that has taken its name.
- Purges and receipts say "every copy" only when the cluster can know, and otherwise say what is unknown. They never say it of a database from before format 3, and say that the other backups of a database that the catalog has forgotten are unknown, as is what was made with `--from` before an upgrade from 0.1.
  `purged_through` allows for a disk that went back, from the moment that its host is ready, and is not taken back by an eviction. Every command that prints it notes it in etcd.
  A figure is noted only if none of its hosts has started since it was seen. With one replica or one machine, it allows for a fast clock that is set back, also across a failover, a restart or a restore (*format 3*).
  The dashboard notes it too. It counts a removed host again from the moment that it has rejoined and is ready.
  It is unknown for a folder that its host could not read at its start, and for a host that is away while etcd is down. `db purge --wait` on a dropped database waits until every host has erased it, whatever the operator's clock says.
- `status`, `why`, `doctor` and the dashboard agree. They tell of a lost or frozen catalog, a file that is damaged everywhere, and the end of etcd's certificate. The dashboard greys out old figures.
  The new alerts are `NeapCatalogLost` and `NeapEtcdCertificateEnding`.

### Crashes, stalls and access

- `bit.tohex` and `SORT ... STORE` could stop a host. With no password, HTTP and TLS traffic could take a node's memory or hold its loop.
- Scripts, large transactions and the search for deleted members no longer hold up other tenants. Blocked clients, replies and jobs keep within a host's memory.
  A script's command may have 64 MiB of arguments, like any request. On values of 16 MiB a host runs four jobs at once, where it ran up to 64.
- An old password ends on time at every host. A dropped database's connections are closed after a minute, and share nothing with its namesake.
- `credentials rotate` is safe to cut off at any point. Its last step ends links that used the old credentials, so a write under way may get `outcome unknown`.
  `neap init` refuses to run again without `authority/`.

### Service

- A stuck disk is noticed whether or not anyone writes, holds up no flush, and has its copies replaced. A folder that failed is taken back if a database needs it.
- A folder that failed at a start, or was mounted late, is taken back too. A disk that fails only some calls, or a host whose links keep falling silent, now gives way. A host that keeps dying is replaced.
- A backup that can't dial its peers no longer holds up flushes and purges. It catches up, repairs its files, and erases itself after a move. A host that could dial nobody was made primary every few seconds, and failed each time. A primary that alone can't reach the pool hands over. A clock that leaps past the certificates' end stops no connections.
- A slow read of many keys, as on a new primary, no longer holds up the database's writes just because a flush ended, or other keys' range was deleted, meanwhile.
- A backup that can't reach etcd no longer blocks a handover to the other one. A primary that alone can't reach etcd is deposed, so that purges, moves and repairs go on.
- A forwarded write no longer gets `ERR outcome unknown` just because the network stalled for a second or two (*format 3*). If no new primary is chosen, that error now comes after 4 s, not one.
- One cut link no longer keeps the controller from replacing hosts. A backup that only its primary can't reach is replaced, and so purged. A primary with no room to flush hands over. A file that is damaged everywhere keeps no replica out of sync (*format 3*).
- Before `upgrade --finish` from 0.1, `doctor` and `status` now name failing disks, inodes, cut links and stuck flushes, and a host whose folder in use has failed is replaced.
- A flood of large values could make a host take its own crowded log for a stalled disk, and fail over every tenant.
- A controller that can't call the other hosts, or etcd, loses its office, and a host that has lost etcd is given no replicas (*format 3*). A restore goes to another member if the first has a bad disk.
- One flipped bit and a restart could stop a database for good.
- Handovers allow for slow commits, and SIGTERM fails no forwarded write. A slow primary does not wait for its jobs.
- A full disk or quota takes `LPOP`, `HDEL`, `SREM`, `ZREM` and the like. Within an [allowance](../docs/engine.md#quotas) it also takes `XREADGROUP`, `LMOVE`, `EXPIRE` and `RENAME`, and a quota takes overwrites that are no larger. Dead data is reclaimed wherever it lies, and a writer that overwrites faster than that is slowed: flat out, to about half its former rate.
- A host that was over half full, and was down during a rewrite, never caught up and kept deleted data.
- Replicas leave a full disk as soon as another host has room: a pinned primary too, and all those of a folder that can erase none. A nearly full folder is given no more. A slow host that has been replaced gets no replicas back until it is fast again.
- One damaged file on the source's primary made every clone and `create --from` fail. It is now repaired, and the copy goes on.
- A host with a slow disk kept removed files and old parts of its log past their deadline, and one with a slow network kept a replica that had moved away. An idle primary that could not open its files went on leading, and rewrote nothing. One file that can't be opened is now fetched from a peer.
- A slow or stopped backup or clone holds up no purge, drop or drain. One that takes longer than the interval needs *format 3* to finish.
- A file that arrives on a host after its replica has left holds up no drain or purge. Nor does a backup keep a job's abandoned output past a deadline.
- Empty members of etcd join one at a time. A frozen member, a name's silent first address or a first start that was cut off no longer keeps nodes from etcd.
  `neap etcd replace --majority-lost` gives new machines to most members.
  Commands do not wait for hosts that watch a frozen member, and a crash of etcd 3.4 or 3.5 while it compacts does not freeze the catalog.
- In a failover or a restart of thousands of databases, those in use no longer wait behind the idle ones.
- With etcd down, a first login in a large fleet does not wait, even if the controller is down too. Nor do many first logins queue up behind a frozen host (*format 3*).
- `host drain` does not wait for a dead host that shares a database. That host's copy is replaced after 5 s.
- A host that loses one packet in 20 steps aside.

### Rewrites

- Pauses of the pool, outages and changes of interval no longer put triggers off, switch steering off, release a catch-up at once or starve a slice.
  A slice that missed its trigger keeps its turn, within the outage's bound. So a pause every weekend makes some rewrites up to 0.3 of an interval late.
- A change of interval made a herd: of up to 90 times the average in a fleet's first interval, and 2.8 times later. Slices now take four or nine intervals to reach their new phases.
- A longer interval, set while a new fleet was catching up, could release the rest at once.
- A long outage peaked at 2.5 in a new fleet, or under bursts of writes (*format 3*).
- A paced job is given up only after 60 s with no progress. That needs upgraded workers.
- With no `--worker-rate`, slices are now [cut to suit](../docs/pool.md#long-jobs) the speed that their jobs reach, and 100 MiB/s at most. A long job used to be late in every interval. New primaries remember it (*format 3*).
- A job whose inputs have all expired ends at once. A slow pool used to fall ever further behind a tenant with a short retention.
- A slice whose files expire whole counts as purged as they go, and needs no rewrite. One tenant with a short retention used to be late on the pool that `status` advises. A job that the cap leaves no chance no longer keeps such files from leaving.
- Writes all over many slices made rewrites late on slow disks. The search for dead space kept old files past their deadline there, and so did removals that fell behind.
- Before `upgrade --finish` from 0.1, a job stayed on a worker that crawled. It now runs on another too.
- Daily bursts of writes on large tenants are spread further, for 0.1 points more waste.
- A new primary opened its files one at a time. On a slow disk, a database of thousands of slices then caught up late, and its first flush could hold writes back.
- On slow disks, a change of primary made a database that is written all over its slices up to 29 s late.
- A host's jobs go by deadline. Rewrites that are behind run unpaced, and may double a neighbour's write p99 meanwhile.
- A new clone keeps the phases of all its slices. Slices that expire within an interval, or that one huge value keeps large (*format 3*), are not rewritten early.
- The herd from a wave of writes is gone in six intervals, also if workers and hosts restart (*format 3*). `status` does not take a catch-up for more load.
- `db restore` refuses a backup whose interval the office hours would refuse.
- [Promises](../docs/promises.md#rewrites) now names limits that no scheduler can avoid: repeated outages, and office hours.

## 0.2.0

**To upgrade,** restart each node on the new version, and then run `neap upgrade --finish`. Until then the cluster keeps to
format 1, any node can go back, and whatever is marked *format 2* below waits.

- A host takes [a data folder on each disk](../docs/disks.md#several-disks) (*format 2*). One that fails, sticks or fills affects only its own replicas.
- A host that is killed pauses its databases for a fraction of a second, where it took over one (*format 2*). Leases are shorter for that,
  so the first read after 10 idle seconds may wait for one round trip to the backups.
- A busy host [uses all of its cores](../docs/cores.md) for tenants' connections and for reads of single keys. `cores` sets a limit.
- Fixed: defaults for memory and cores ignored cgroup v1, parent cgroups and CPU quotas; a data folder failed under a parent of mode 0711.
- The dashboard pages through databases, filters them by state and host, fits a phone, and notices when its server hangs.
- `db purge` and `db drop` take `--receipt FILE`, and `neap receipt verify` checks it. They and `purges` name the database's backups.
- `neap credentials renew` and `rotate` replace certificates, the authority and the secret with no outage, and tenants can be shown a
  certificate of your own. **Certificates that `neap init` issues now end after two years;** `doctor` and an alert warn of that.
- `status` and `doctor` report etcd's members, quota and alarms, and `neap etcd replace` gives a member another machine. `neap serve etcd` takes
  etcd 3.4 to 3.7. Fixed: five members that had lost two folders waited for ever.
- Fixed: cluster-wide settings were lost with the catalog if every host restarted too; a host that was removed while down could stop all
  repair in a small cluster; one slow clock could hide a late purge.
- A worker keeps its jobs within `memory`, half of its machine by default. Idle nodes give freed memory back.
- Workers advise how far to spread slices that a burst of writes rewrote together, so batch jobs on many tenants need less than half
  the pool. An idle pool shortens a catch-up. A pause, or an interval that is cut, is made up oldest first. These wait for `neap upgrade --finish`.
- `neap simulate` takes write rates and TTLs, office hours, mixed intervals, hosts' limits and faulty advice.
- `neap forecast --scenario FILE` writes the live fleet for `neap simulate` (*format 2*).
- `neap db set` takes `--all`. It can add a family, and give one a default and a longest TTL (*format 2*).
- `neap host drain` and `undrain` take `--zone`. A drain that would put two copies in one zone now asks first, so a script that means that needs `--yes`.
- Sizes may be in lower case (`8gb`), durations in weeks (`1w`), and names may come from a file with CRLF line ends.
- `neap pool set --office-hours` keeps rewrites out of hours in which the pool is closed or slower.
- Slices that a bulk load or a smaller slice size makes are spread out before their first deadline. So are clones, once there are enough to crowd the pool.
- `--max-ops` counts a command on a large value as several operations: one for each 4 KiB written or 16 KiB read. Raise the limit of
  a tenant with such values before upgrading.
- Fixed: splitting a slice under heavy writes stopped them for seconds, and they got `TRYAGAIN`. A fast writer now settles at the speed of its flushes.
- The log compresses large batches (*format 2*), and slows a flood rather than pass its limit.
- A host starts, and takes deletes, when another program has left its disk no free byte. It keeps up to 128 MiB of ballast for that.
- The memory that a host needs for each of its files comes out of `cache`.
- A bulk load that outruns its database is slowed by not being read, where it used to get `TRYAGAIN`.
- Tenants have [hashes, sets, lists, sorted sets and streams](../docs/tenants.md#collections), Lua scripts, pub/sub, and commands such as `RENAME`, `SORT`
  and `BITFIELD` (*format 2*). Purging reaches all of them. Hosts now need the packages `liblua5.1-0`, `lua-bitop` and Boost.Context.
- Fixed: one tenant could use up a host's memory, files or time. Each now has [a share](../docs/tenants.md#sharing-a-host), and `why` and
  `doctor` name one that is held back. A connection's watched keys may come to 32 MiB, where it was 64.
- A flood of large values or of `DELRANGE`s no longer holds up a host's other tenants for tenths of a second. Large writes are logged
  and sent in parts (*format 2*), and beside other tenants a database takes them at about 120 MB a second.
- Fixed: connections to the peer port that never logged in could use up a node's files.
- Fixed: merges of large values, checkpoints and the allocator could take a host far past its `memory`.
- Fixed: a long `KEYS` or `RANGE` held up its database's writers; a client that read slowly was taken for stuck; a TLS `close_notify`
  went unanswered; watching the same keys twice counted them twice.
- A rewrite costs the worker and the network several times less (*format 2*). The worker sees keys but not values, and all three
  replicas make the new file from their own copies of the old. A slice takes the new layout at its next rewrite. Text is often a
  fifth smaller on disk, though flushing it takes about twice the CPU, and short values that compress by themselves up to a tenth larger. Until the upgrade is finished, jobs cost more than in 0.1.
- Fixed: `neap catalog rebuild` could drop a live database in favour of an earlier one of its name, or bring back an old pause of
  the pool. A replica that outlived its drop is now named by `neap purges`, and `neap db drop` erases it.
- Fixed: connections that gave an old password kept their access. They are now closed within 5 s, or when `--overlap` ends.
- Fixed: `KEYS` and `SCAN` counted large values against their limits, and read them.
- Fixed: a node stopped serving when nobody read its standard error. It now drops lines, and counts them in `dropped_log_lines_total`.
- Hosts and workers leave no core files unless `dumpable = true`.
- The pool's load in `status`, `doctor`, `forecast` and the metrics now counts all of its work, each kind shown, and they advise two sizes of pool.
  `neap:pool_workers:to_add` is for an autoscaler. `why` and `doctor` give the same cause for a late rewrite.
- `db set` and `cluster set` say what a new interval or slice size costs. **If the pool can't take it they ask first, so a script needs `--yes`.**
- Under `--worker-rate`, rewrites cut slices small enough to finish within the lateness that is allowed.
- Fixed: a `db purge` that the pool had refused could be overtaken by later ones, again and again.
- A move waits for the database's running jobs. A worker that gets SIGTERM leaves the pool (*format 2*), and is no longer reported as down.
- Rewrites, flushes, copies, backups and the freeing of files go [at a pace that tenants do not feel](../docs/errands.md), unless a
  deadline needs more; backups' copies need *format 2* for that. On a busy host `db purge`, `db move` and `db backup` therefore take longer.
- Fixed: a tenant's load could fill a disk, make its host exit, and leave no room to reclaim anything. A host now keeps a reserve that fits its
  largest slice, so it refuses growth sooner than it did. A replica that doesn't fit is placed elsewhere.
- Fixed: a suspended `db restore` stopped other tenants' flushes.
- A job finds a free worker if there is one, leaves a queue for one that becomes free, and (*format 2*) leaves a worker that crawls.
  A small job never waits for a large one, and `db purge` goes first without starving other tenants.
- Fixed: `db purge` without `--wait` left deleted data in the backups' logs, and a delayed request could undo a later one.
- `db purge`, `db drop` and `purges` name the clones, and the earlier databases of that name, that may still hold the data; with *format 2*,
  copies of a template and removed hosts too. `host remove --wiped` says that such a host's disk is gone.
- Fixed: `purged_through` could claim too much after a disk went back or with a fast clock, and could stick on a removed host.
- What can't be known reads as unknown, and is `null` in JSON: a database's bytes, the pool's load, and `late_by_s`. `purges` has the
  state `unknown`. It takes *format 2* to call a host that is away late.
- Fixed: with hosts down or a disk stalled, commands could run far past `--timeout`. `pool` and `cluster set` now take it too.
- `status`, `why` and `doctor` each report a database that doesn't serve, flush or purge, and name the fault behind it. With *format 2*
  that includes a host that is cut off from its peers or from etcd.
- New critical alerts name the cause when all of a tenant's hosts are down, or a disk is full, out of inodes or failing. A host keeps its last
  inodes for making room, and `doctor` checks them.
- Fixed: after the interval was shortened, the output of an overtaken merge could outlast the new deadline.
- Fixed: one file that was damaged on every replica failed all reads of its family, and all flushes. Now only its own keys fail,
  and `neap db salvage` (format 2) gives them up.
- A flush whose writes are scattered over many slices writes one file, not one for each (format 2). A job whose data is cleared ends at once.
- A seek past deleted or expired keys, such as a queue's pop, no longer slows down with their number.
- Space comes back within seconds of data being deleted, overwritten or expired, where it used to wait for the periodic rewrite.
  A database at `--max-bytes` resumes by itself. `EXPIRE`, `PERSIST` and `GETEX` are refused from a quarter past that limit.
- Fixed: after a flush or a failover, `EXEC` could commit though a watched key had been set and deleted. `FLUSHDB` and `DELRANGE`
  no longer abort it for a key that was absent.
- Fixed (*format 2*): a forwarded write that was answered with `ERR outcome unknown` could take effect after the next write.
- Fixed: with one replica away and one clock wrong, times to live could stand still, or end up to a second early.
- Fixed: with etcd down, a host could not forward to a database that had moved, and refused the password of one that was made again.
- Fixed: read errors at start were taken for damage after 2 s, and the log was overwritten. A host now waits for its disk.
- Fixed: `db accept-loss` could pick an empty replica over one that lacked a file. It now shows what each has before it asks.
- `db verify` and the scrub read the log and checkpoints too, and mend them. A folder that is emptied under its host is filled again.
- A host whose disk keeps failing gives way, and is replaced. One that keeps dying must prove itself before it leads (*format 2*). `doctor` names both.
- Fixed: the log could grow to a quarter of RAM, and fill a small disk. It now keeps to 2 GiB, or less when the disk is small or low. A commit that finds the disk full waits, where the host used to exit.
- A purge or a drop no longer writes out every neighbour's unflushed writes (*format 2*). Neither a checkpoint nor a flush holds up a host's other tenants. A host with a large log starts sooner.
- A host that becomes much slower than its peers steps aside, so that writes stop waiting for it (*format 2*).
- Fixed: a database waited for `db accept-loss` if its replicas had all restarted with an unfinished edit whose file was lost (*format 2*).
- Fixed: a rename that took effect but reported an error kept a log from ever being freed.
- Fixed: `db backup` of a new database overwrote the backup of an earlier one of the same name, and took a URL for a folder's name.
- `db restore` gives the copy the original's password of today, if the original is still there, and says which password it used.
- Fixed: a repeated `db clone` or `db create --from` could succeed with a copy that lacked later writes. Two `host drain`s at once
  could leave too few hosts.
- Fixed: a member of etcd that had lost its folder could help one that was behind to lead, which lost changes to the catalog.
  It now waits for a majority of the others. A new etcd begins only once all of its members have started, and needs no new `token`.
- Fixed: running `neap init` again rewrote etcd's files, and pointed them at an empty folder if `--data` was left out.
- Fixed: a frozen host and a copy of it could both lead, and lose writes. Only a host's latest start leads now, and an earlier
  one exits. A copy is refused while the host answers.
- A flood of logins, right or wrong, costs etcd a fixed 40 calls a second for each 256 hosts (*format 2*).
- Commands wait 0.2 s, not 2 s, for a node that other hosts have lost too, and the controller notices a loss within 2 s in a fleet of
  any size (*format 2*). `db create` asks 64 hosts for their load, not all.
- A host keeps the list of nodes in its folder, so a fleet's restart no longer costs etcd the square of its size (*format 2*).
- `systemctl start` fails if the node cannot use its folder, its ports or its settings.
- Fixed: a host that was given a dead host's address was taken for it.
- Fixed: a host that was started on another host's folder erased it. A folder now has a label, and a host refuses one that
  is another host's, another cluster's, or too new.
- Fixed: a large fleet could swamp itself, or a busy etcd, with new connections after a restart. With etcd down and over
  64 nodes, a login at a host that does not know the database now gets `TRYAGAIN` for the first 10 ms for each further node.
- Fixed: after a passing read error, a host waited 30 s for a dead peer before it read its own copy of the file again.
- Fixed: a primary that was deposed before it served hid an outage from the next, which asked for every overdue rewrite at once.
- Slices that a burst of writes rewrote together spread out 2.5 times as far in their next cycle, for no more waste overall.
- A second outage pauses a catch-up, where it used to add another on top. After an outage, the pool first serves the databases that returned first.
- Fixed: a host crashed if a connection watched a key, logged in again to a new database of the same name with fewer
  families, and ran `EXEC`. That `EXEC` now answers nil.
- Fixed: hosts that had been removed counted as answering, so replicas could be moved while most hosts were silent.
- Fixed: `neap up` and `neap init` rounded `--memory` and `--cache` to three digits.
- `neap pool resume` spreads what came due during the pause over up to 0.57 of an interval, where it used to ask for all of it at once.
- A tenant that floods a host is slowed in proportion to its neighbours' writes, not to a quarter whenever they are active.
- Flushes, rewrites and removals take turns at the disk, so they hold up writes far less.
- A job sends back only the bytes that are new, and never fetches the parts of a slice that nothing touched, so a worker
  does more. Backups write large files past the page cache.
- A load in key order writes a third fewer bytes, because flushes begin new slices.
- A full cache keeps hot keys as rows rather than whole blocks, so it answers far more reads.
- Fixed: a new database could take the name of one that a catalog rebuild had left frozen. A rebuild that is cut off, or that
  misses enough hosts to hide a database, now blocks all new names until it is run again.
- Fixed: a database could stay blocked by a damaged new file if a backup had restarted; a malformed write from a peer could
  stop a host; a failover while the pool was refusing work could put off overdue rewrites.
- When a repeated `db clone` or `db restore` finds its copy finished, the error says so, and when the copy was begun.
- Creating, cloning or restoring a database no longer lists the catalog. Hosts restart and fail over sooner.
- `neap up` waits longer for a large etcd. The scrub no longer warns of files that are being fetched.
- A node that cannot read the catalog says so in its log.
- Refused now: an empty path or item of a list, a size or duration that rounds to 0, `--overlap` with no new password, `0.0.0.0` as a machine,
  a node's name of over 128 characters. A command whose output cannot be written fails.
- Slower than 0.1: pipelined `GET`s cost a fifth more CPU, one database takes 10 to 14% fewer `SET`s, and a long scan decodes half as fast.
