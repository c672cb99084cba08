# 24.120: A deleted key's name in a `.part` file

**Found by** a run of the audit (seed 2401) by a model that had not written the code. A key was renamed at 456.30 s. At 466.10 s `purges` claimed 457.62 s. At 467.75 s its name was in a `.part` file of host-4.
It did not recur in 10,095 further claims. The same kind of check then traced a cause that gives this symptom at will. The first run's files were not kept, so that it was this cause is likely, and not proved.

**Cause.** A file that no manifest names is given a floor: a time through which it is clean. A rewrite gave its outputs the moment that it began.
But no commit precedes a job. A primary that was deposed, and did not know it, began one after deletes that only its successor had logged, so the output had those keys under a later floor.
Once that host had caught up, only the floor spoke for the file. A backup that was still attached got the same floor, and kept the file as a spare, so no disk fault was needed.

**Fix.** The outputs have the floor of their inputs, as those of a merge always had, until their edit is logged. So do the files that are cut to fit them.

**Cost.** The output of a rewrite that is given up holds the figure at the slice's earlier time until it is removed.

**A second hole,** found by reading. Hosts answer at different moments, so an old file could pass from one that had yet to answer to one that had.

| way | now |
| --- | --- |
| to a holder that has answered | The holders are asked twice, and the lesser figure counts. `db purge --wait` needs both rounds too |
| to a host that joined after `purges` had listed the catalog, and so was not counted at all | The catalog is listed again between the rounds |
| in a snapshot that is still on its way to a new member | A member that has nothing proves nothing, until it is in sync and current |

Asking the primary first would have saved a round, but not across a failover.

**Wrong guesses.** The first lead was the manifest's floor that `Holdings::Fetch` gives a file, and that is sound. The second was the hole above. Closing it did not cure the deposed primary: its test still failed with two rounds.

**Why it was missed.** It takes a rewrite that begins between a failover and the old primary's hearing of it, and an output that outlasts that host's catching up.

**Tests.** `ADeposedPrimary` and `AFileThatPasses`, in `tests/admin/files_in_passing_test.cc`. The latter puts real answers from different moments together as one round.
