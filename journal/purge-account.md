# One account of how far a database is purged

## The problem

`purged_through` is the product's promise. It was worked out in four places: the engine, the log, `Store` and `DatabaseView`. Aimed tests
found nine ways in which it, or a command that rested on it, said more than was true. They had three causes.

| cause | what was seen |
| --- | --- |
| A lower bound was used as if it were the figure | For 6 s after a host died, the fleet was "late" by its whole age. A clone's creation was shown as its purge. |
| The catalog's figure outranked a host's own | A disk went back to before a purge, and its old log hid behind the recorded time. |
| The command did part of the work | Without `--wait`, nobody asked the backups to clear their logs. A removed host was struck off only if it was a holder at that moment. |

## What was built

`src/purge` has the list of places on a host, and pure functions that add them up. Each line of the account has two times: one that the
place has reached, and one that it has not passed. Claims use the first, lateness uses the second, and a gap between them reads `unknown`.
Replicas carry out a request from their own record, and the controller keeps the list of holders true.

## How late is a host that is away?

| option | why not |
| --- | --- |
| Go by the catalog's figure, as before | The controller notes it 5 s after a death, from memory. If it was the controller that died, the figure stays as old as the database. |
| Say nothing until the host has been away for an interval | It is certain, but hides up to a week of lateness. |
| Have every replica's figure in the catalog, always fresh | That puts progress in etcd: a write for each rewrite, with three copies of the record. |
| **Note an upper bound in the eviction** | Chosen. That write happens anyway, and a host that gets no more rewrites can't pass the survivor's slices. It needs format 2. |

With every host down there is no eviction, and the answer is `unknown`. So that the lower bound is then of some use, the controller notes each
database's figure about once an interval, two a second at most. For 24,000 databases and a week, that is one write in 25 s.

## Which databases share data?

An index of copies in etcd would be lost with the catalog, and a list in the source's record would grow to 24,000 for a template. But a
clone and a restore already keep their source's phase seed, in every format and through a rebuild. So equal seeds mean kin, and only copies
of a template needed a new field. The price is that `db purge` and `db drop` list the whole catalog once, and that a clone's source is named too.
That is right, since it has the same data.

Copies and removed hosts are named, and do not count against the figure. Counting them would leave a database with one clone unpurged for ever,
and `host remove` is how an operator stops waiting for a host. An earlier database of the same name is waited for, because that wait ends.

## The markers that outlasted a shortened interval

Once in 22 runs that switched between 7 d and 4 s, deleted markers stayed past their deadline. A simulated test that switches at random moments
reproduced that on its fourth seed. The bytes were in a merge's output, on both backups. They fetch it before the primary learns that a rewrite has
overtaken the merge, and keep such a spare for a quarter of the interval, or 30 s at most. That time was fixed on arrival, under the old interval.
A replica now drops its spares when the interval shortens, and 150 seeds of three switches each then passed. Files lent to a backup
whose command had died were held by a limit of the same kind, which now follows the interval too. The first guess had been the log's timer,
which was sound. Whether this was the only cause in the original run can't be known, since its files were not kept.

## Do the reports tell the truth?

The simulation now holds a fault, finds out for itself what fails and which machine is at fault, and compares that with `status`, `why` and
`doctor`. The truth is read from the machines' conditions and not from the fault's name, so a new fault is covered without being listed.

Writing the check showed that `doctor` said nothing of databases, that `why` said nothing of their hosts, and that nothing saw a cut between two hosts.
Hosts could have reported their links all the time, but a link exists only where one of them leads. So the hosts of up to 16 ailing databases are asked to try each
other and etcd, and a fleet that is well is asked nothing. The first 600 seeds then found that a full disk refused writes while `status`
showed the database serving (10 seeds), and that a small file system never counted as short of inodes (2). A later one found a lone replica
that called itself serving with its disk stalled.
