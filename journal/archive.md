# The archive: snapshots, the window, and erasure

A backup was one tenant, by hand, and purging stopped there. Whatever can be restored has not been erased, so the archive needs a deadline of its own.
Every file is rewritten within an interval, which gives one: the purge deadline plus the window. The [manual](../docs/archive.md) and the [format](../docs/formats/archive.md) say what was built.

## Who may delete

A deposed primary may go on uploading and deleting, and any request may arrive a minute late. The store offers no fencing.

| option | verdict |
| --- | --- |
| Only the primary deletes, after showing that it still leads | Safe, but dropped and absent databases have no primary, so they need a second rule. |
| Each snapshot names the one before, and whatever is off that chain goes | On paper, three primaries' late snapshots broke the chain, and the whole window was then off it. |
| Read every snapshot, and delete what none names | 10,080 requests for each sweep at the defaults, and it races with an upload. |
| **A file goes if it was uploaded for the oldest kept snapshot or earlier, and is not in that** | Chosen. A file that has left a manifest never comes back, so this stays true for ever. It needs one listing and one get. |

So any host may sweep, and no name is used twice. Primaries sweep their own databases, the controller the rest, and a receipt has a host sweep at that moment.
Two things do bring a file back. After `accept-loss`, a primary reuses only the newest snapshot's files and later uploads, and gives any other a new name.
After `--off` or `--no-archive`, a host may still be deleting everything, so turning it on again begins a new series, which reuses nothing.

## Other choices

| question | chosen | what lost, and why |
| --- | --- | --- |
| Where the settings live | In `ClusterSettings`, which hosts keep and a rebuild puts back | A key of their own would be lost with etcd, and the archive would then never be erased. The price is that the secrets lie in each host's folder. |
| The cluster's folder | A random id | The cluster's id changes with its credentials. |
| What is known of objects | Their names: position, floor and moment | An index in etcd costs a write for each snapshot, and can disagree with the store. |
| Keys | One for each object, derived from its name | A wrapped key for each database is one more object that can be lost or arrive late, and it erases nothing of a database that lives. |
| Pacing | Each chunk takes a turn, as for `db backup` | One errand for the upload counts as backlog while the store stalls, and rewrites wait for backlog. |
| Files that are replaced during an upload | They are kept until a purge or a full disk needs them, and then the snapshot is given up. Its parts serve the next | Sealing them, as for a slow backup, fills the disk for as long as the store is slow. |
| A listing for each expiry | At most 100 sweeps in a window | A busy database has about 30,000 objects at the defaults, so 30 requests a minute. |
| A snapshot after a rewrite | At once if the last one is past its deadline | Waiting adds `--every` to the promise. |
| A versioned bucket | Refused, and "unknown" if it is turned on later | Deleting versions needs more of S3 than `io::ObjectStore` has. |

A put that got no answer may arrive after a receipt. Holding every claim for two minutes after any outage or failover would close that, but would make `db purge --archive` wait as long.
[A notice in the store](checks-of-the-archive.md) held only the claims that such a put could undo, until [reservations](bugs/16.50-a-very-late-upload.md) replaced it.

## What was seen

In one run on a busy machine, 300.0 MB of random values took 4.5 s to reach a folder, where they took 300.2 MB, and 4.2 s to restore. The cost to tenants' latency has not been measured.

Three faults were planted, and tests caught each: keeping files for a slow upload, deleting parts that are later than the oldest snapshot, and claiming erasure without asking about versions and the label.

The test against SeaweedFS takes 20 s. That looked like a slow first upload, but the server makes no volume for a bucket in its first 15 s.

[The log, rewinds, partitions and a lost site](archive-log.md) came later.
