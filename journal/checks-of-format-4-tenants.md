# Checks of format 4: what tenants and backups see

An independent check of [one moment](one-moment.md), the questions before a backup, TLS handshakes off the loop, and the reports. The code was read for ways to break it, and each way was tried on real processes.
The faults were kills, pauses, moves and purges. The machine was overloaded, so no timing is given.

## What did not hold

| bug | what was seen |
| --- | --- |
| [12.20](bugs/12.20-a-backup-after-flushdb.md) | The backup after a `FLUSHDB` of one family destroyed the only good one |
| [12.21](bugs/12.20-a-backup-after-flushdb.md) | After a refused backup, a purge dated the folder later than the deletion that it still held |
| [12.22](bugs/12.22-a-push-over-an-expired-one.md) | A second push wiped out an expired one, and a blocked client got a null |
| [12.23](bugs/12.6-a-restored-password.md) | A dropped copy's old password came back, though its namesake had another |

All four were found by reading, and none by the faults.

## What held

| what | how it was tried |
| --- | --- |
| `DBSIZE` | 8,000 counts of 120,000 keys under faults, beside renames, range deletes and 1,000 keys that expire together. None was wrong, and none kept a value on disk past a purge |
| The same in an upgrade from 0.3 | Right through old hosts once the primary was new. A move from an old primary to a new one gave `TRYAGAIN` |
| Slow scripts with `TIME` and `XADD` | Four on the same keys, under faults. No stored time went back, no reader passed one, and no write was lost or doubled |
| Pushes that expire in 1 to 5 ms | 12,000 elements for 24 waiters, under faults. None came twice |
| The comparison of backups | Its figures matched a count of the keys in 14 of 14 random histories, with slices, range deletes and salvages. A family that was added counts |
| Passwords | Two drops and restores in a row gave the last one. Hosts of 0.3 refuse the hash that a drop keeps |
| Salvages that were killed | No count differed from its listing, in the database or in a restore of it. The restore mended itself |
| A group's lag | 4,000 random steps. `lag` was exact, and `entries-read` was exact or null |
| TLS 1.2 and 1.3 | Hellos in pieces down to one byte, up to 2 MB sent with the last step, half closes, 289 refusals at the limit, and five shutdowns in a crowd |
| `CLIENT LIST`, and the size in `db show` | Through a split, a paused host and killed ones. Each connection was listed once and no other tenant's, or the list said that it was incomplete. The size counted unflushed writes, and shared files once |
| Flags, quotas, drops, the catch-up | As the manual says |

## What is left

- A repeat asks nothing about the loss of a small family, of under half of a larger one, or of keys that a salvage gave up. Nor does it ask if one file of the earlier backup is damaged.
- While the primary is of 0.3, `DBSIZE` still has many moments. By reading, a count that moves to such a primary also misses the empty key, and keys that begin with eight zero bytes.
- The simulation's restores now give the password, so only directed tests and the fault runs see that a restore inherits it.

**A wrong guess.** A few expiring pushes reached nobody with no fault at all. The test's waiters had all drifted to its other key.
