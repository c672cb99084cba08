# 4.5: a slow backup kept deleted data past its deadline

**How it showed.** Beside a backup to a slow folder, a deleted value was on the primary 27 s later, at an interval of 16 s.

**Cause.** The primary lent a copy its files for as long as the copy made progress.

**Fix.** Each file is lent until 1.02 intervals after its slice's `purged_through`, or for as long as the database's own files are as old. Backups and clones copy the oldest first.
If one has gone they take a new moment, and keep what they have.

That alone kept a copy that needs more than an interval from ever finishing, which version 0.2 did. So the copy has each file that it still lacks *sealed* before its deadline:
the primary encrypts it under a key that the copy made, and forgets the key. The original goes on time, whatever becomes of that. The ciphertext can be read only by the
party that is about to hold the same bytes in a backup, which no purge reaches.

**Test.** `tests/admin/slow_backup_test.cc`. The simulation's backups were all quick.

**Cost.** A new message, from format 3; until then a copy must take less than an interval. The primary writes once more whatever a copy has not fetched within a quarter of an interval of
its deadline, and keeps it until the copy ends, as version 0.2 kept the originals. `db purge --wait` still waits for a copy's loans, for up to an interval. Not measured.

**Rejected.** Reusing files that a rewrite leaves unchanged fails under scattered writes. Following the changes to a later moment needs a feed that outlasts flushes and a way to
join slices of different moments, and still never ends if the tenant writes faster than the copy goes. The guess that no fix was possible overlooked that what stays need not be readable.
