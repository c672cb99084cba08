# A second reader's try at the last changes

Each was tried once, on real processes of c851b68e, by someone who had written none of it.

## What broke

- **17.100, fixed.** `SET KEEPTTL` over a hash whose fields all expire gave the string the last field's expiry, so it vanished. It took the entry's expiry for the key's. `tests/redis/transcripts/expiring_fields.txt` fails without the fix.
- **17.101, fixed.** One host is down while the archive is set. Then the catalog is lost, and the file `directory` is damaged on both other hosts. `catalog rebuild` took the first host's older settings with no warning, so nothing erased the archive.
  It refused only if no host knew any settings. Now it refuses for any damaged copy, until `--accept-loss`. That also stops rebuilds that lack nothing, but nobody can tell which those are.
- A rewind that is killed at its switch holds writers for 15 s. The manual said about 10, and now says 15.

## What held

| part | tried |
| --- | --- |
| Fields that expire | 5,124 random commands against Valkey 9.1, through a failover, a clone, a split, a backup, an export and a restart, and then a search of the disks. 4,180 calls of other commands on such a hash. Rewinds, family TTLs, a quota, scripts, 100,000 fields, two salvages, a live import through an outage, and format 3 |
| `db accept-loss` after a missed split | Killed in ten runs, with the lost hosts back before or after. No older key was lost, nor a later one if a host was back before the repeat |
| `db rewind` | Two at once; killed or paused; etcd killed, paused or lost; a host killed; a split. Writes always resumed. Every printed undo had the acknowledged writes. One kill seems to have come after the drop, and its undo was not checked |
| `catalog rebuild` | It refuses if every copy of the settings is unreadable, damaged or empty |
| `RESTORE` | Thousands of damaged LZF payloads. It refused five that Valkey took. The one that was examined claimed a size of 0 |
| Restores of 29 MiB | From a folder and the archive: killed, paused for 18 s, or with a host killed. Every key was right. One `db verify` just after the host's restart failed, and its reason was not kept |
| 12.5 | 24 commands with either of two clocks 45 s slow. All answered rightly, so the refusal was not reached |
| 12.11 | Five flags and 17 values of `dir` made no folder |
| 12.18 | A missed deadline stays in the caption, also after every host restarts. The bars were not looked at |
| 1.15 | A frozen original answered none of 12 commands that were sent after its clone had taken a write |
| 5.2 | With io_uring turned off, a primary that is only read is left when its disk sticks. A hook on `pread` misses reads through io_uring, which `test_cold_reads.py` covers |

The fix for 1.4 was only read, and no flaw was seen.

## The replaced tests

`MissedSplitTest.TheFollowerStandsInForBothHalves` and `OneMachine.ClaimsByItsOwnClock…` keep their faults, and assert more than before.
[The proof for 12.64](bugs/12.64-a-fast-clock-that-stood-still.md) holds for a whole cluster on one machine. The promise's exception is wider: it also covers an only replica in a cluster with other machines, whose clocks could tell. That was not tried.
