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
while it has that file in clear. That also let it [seal for `db purge`](bug-9.201-backups-held-up-erasures.md).

After a failover the copy goes on with the old primary, if that still has its replica. If not it takes a new moment, and starts again on what has changed.

**Test.** `tests/admin/slow_backup_test.cc`. The simulation's backups were all quick.

**Cost.** Two new messages, from format 3; until then a copy must take less than an interval. The primary writes once more whatever a copy has not fetched within a quarter of an interval of
its deadline, and keeps it until the copy has it. Not measured.

**Rejected.** Reusing files that a rewrite leaves unchanged fails under scattered writes. Following the changes to a later moment needs a feed that outlasts flushes and a way to
join slices of different moments, and still never ends if the tenant writes faster than the copy goes. The guess that no fix was possible overlooked that what stays need not be readable.
