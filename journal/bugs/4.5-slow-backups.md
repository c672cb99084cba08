# 4.5: a slow backup kept deleted data past its deadline

**How it showed.** Beside a backup to a slow folder, a deleted value was on the primary 27 s later, at an interval of 16 s.

**Cause.** The primary lent a copy its files for as long as the copy made progress.

**Fix.** Each file is lent until 1.02 intervals after its slice's `purged_through`, or for as long as the database's own files are as old. Backups and clones copy the oldest first.
If one has gone they take a new moment, and keep what they have.

That alone kept a copy that needs more than an interval from ever finishing, which version 0.2 did. So each file that the copy still lacks is *sealed* before its deadline:
the primary encrypts it under a key that the copy made, and forgets the key. The original goes on time, whatever becomes of that. The ciphertext can be read only by the
party that is about to hold the same bytes in a backup, which no purge reaches.

At first the copy asked for each seal. A backup whose command was nearly always stopped then never finished: it could not ask in time, and the primary took back its files after a quarter
of an interval of silence, so it began again for ever. Now the copy gives all of the keys at the start, one for each file, and the primary seals by itself. It keeps a key only
while it has that file in clear. That also let it [seal for `db purge`](9.201-backups-held-up-erasures.md).

After a failover the copy goes on with the old primary, if that still has its replica. If not it takes a new moment, and starts again on what has changed.

**Test.** `tests/admin/slow_backup_test.cc`. The simulation's backups were all quick.

**Cost.** Two new messages, from format 3; until then a copy must take less than an interval. The primary writes once more whatever a copy has not fetched within a quarter of an interval of
its deadline, and keeps it until the copy has it. Not measured.

**Rejected.** Reusing files that a rewrite leaves unchanged fails under scattered writes. Following the changes to a later moment needs a feed that outlasts flushes and a way to
join slices of different moments, and still never ends if the tenant writes faster than the copy goes. The guess that no fix was possible overlooked that what stays need not be readable.

## Why something must stay

The promise was that a deleted value is in no file of any node by its deadline. A sealed file holds it in a form that the copy can read. That can't be avoided if a slow copy is to finish.

Let D be the deadline, and let the copy take in r bytes a second. Take a database of more than 3 r D bytes of random values, each of which is overwritten or expires within D of being written. A copy is one moment, so it needs all of the values of some moment.
None of them existed D before that moment, and all must have left the nodes 2 D after it. So the copy can't have been sent them in time, whichever moment it takes and however often it starts again.
If it finishes all the same, it has got the rest from the nodes after the deadline. So the nodes held something from which the copy could work those values out.

Holding the tenant's writes back would break the promise that the source serves throughout, and would not stop keys from expiring. Workers and other hosts are nodes too.

So either such a copy never finishes, as it did under the first fix, or something stays. Sealing makes that the least it can be: the nodes can't read it, even with all of their disks, and it goes when the copy ends or falls silent.
The only party that can read it is one that a purge does not reach. `GetsPurgedValuesThatTheHostsHoldOnlySealed` shows it. It is now [a stated limit](../limits-with-no-fix.md#a-backup-that-outlasts-a-deadline).
