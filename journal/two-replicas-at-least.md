# No database has one replica

**The problem.** `neap up --replicas 1` made databases with one replica. Nothing on a lone disk shows that it has gone back, or is a copy. So an old one served, and acknowledged writes were lost.
Three releases added guards, and each left a gap:

| guard | what got past it |
| --- | --- |
| A start waits for proof that the last one has ended ([1.15](bugs/1.15-two-starts.md)) | A clone of the whole machine has the same proof as a reboot |
| Each reply waits for a read of etcd ([confirmed reads](confirmed-reads.md)) | That stops the original, but the clone still lacks its writes |
| A host notes in etcd where its logs end, every 0.2 s ([23.110](bugs/23.110-an-old-clone-of-an-only-replica.md)) | The last 0.2 s; a lost catalog, a second disk, or more than eight databases ([23.80](bugs/23.80-old-copies-of-an-only-replica.md)) |

**Options.** Only the last was built. The others fail by argument.

| option | verdict |
| --- | --- |
| Mend the notes | It ends 23.80, 23.81 and 23.83, but not 23.110. The one attempt was reverted |
| A mark in etcd before each reply | Exact while etcd keeps its data. But under `neap up`, the only place for the mode, etcd is on the same disk, and goes back with it. And it could only stop the database |
| A witness with no data | It needs a second host, which could as well hold the data |
| Call the mode unsafe | An old folder still answers |
| **Remove it** | Ends the kind, and one of the two ways to confirm a request |

**The rule.** A write needs two copies, whatever the record wants. The primary already knew how to wait for a second, since `db accept-loss` leaves it so.
The controller adds a host to any record that wants one. So a stored database needs no new field and no migration, at any format.

`--hosts 1` and `--replicas 1` are refused. Quietly starting two hosts would have kept scripts running, with twice the disk and memory that they asked for.
A cluster that already has one host is different: `neap up` adds the second and says so, or its data would be out of reach.

**`db set --replicas`** edits the wanted hosts, as a move does, so it needs no new rule for safety. Storing the number for the controller to act on would have needed format 6,
and could not be used on a cluster that still runs 0.5.

**What went.** The catalog as a stand-in for backups, the notes of tenures and of logs' ends, the kernel's proof that a process has died, and `--stopped-at`. With the new command, `src` lost 844 lines and gained 412.

**Cost.** The smallest cluster takes twice the disk, and a second host's memory. Upgrading one that had a single host took this long from `neap up` until all served, in one run each, with a load average of 75 on 32 cores:

| databases | seconds |
| --- | --- |
| one, empty | 2.7 |
| one of 300 MiB | 5.7 |
| 300, empty | 7.1 |

The benchmark `cold` now has a backup, and `confirm-alone` has become `confirm-pair`. Neither has been timed since.

## What went wrong

- **All of the notes were deleted at first.** A database that 0.5 had refused to serve from an old folder was then served by this version, and copied. A test of the upgrade by a model that had not written it found that: [26.70](bugs/26.70-an-old-folder-at-the-upgrade.md).
- **A last copy drops an edit whose file is damaged, with all that follows it.** That is right after `accept-loss`. But 0.5 acknowledged whatever an only replica had logged, and noted the commit a moment later.
  So without an accepted loss, an edit that has writes behind it is now committed, and only its file's keys wait for `db salvage`. This was found by reading.
- **A peer hides what a test is about.** With `--hosts 2` alone, tests of putting a folder together would pass whatever became of it. Each now empties or damages the other replica too.
- Emptying the first host of each stored sample showed [26.20](bugs/26.20-an-early-list-of-folders.md). It was taken for a race in the test, until it came three times in three.

## What stays

Until a stored database has its second replica, only 0.5's last note guards it. A folder that lacks just the writes since that note is taken for the true one, as 0.5 would have taken it.
And two hosts of `neap up` share a disk: if that goes back as a whole, with etcd, nothing can tell.

**Tests.** `tests/admin/replica_count_test.cc`, `tests/host/twin_lease_test.cc` and `tests/e2e/test_formats.py`. The simulation's operator sets from two to five replicas during its storms.
