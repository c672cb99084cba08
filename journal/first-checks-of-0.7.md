# The first checks of 0.7

The roots of lost data in 0.6 were fixed side by side. Models that had written none of the product tested 0.6, and then each fix, on real processes for 18 to 50 minutes each.
The machine had 32 cores and a load of 50 to 110, so nothing here shows a promise about time. No fix was timed beside 0.6, but for what its own page says.

## Tests of 0.6

| part | what held | found |
| --- | --- | --- |
| clients' records, behind HAProxy, with hosts 3 ms apart | 1.46 million operations under 253 faults; 132,000 requests beside Valkey | 31.1 to 31.3 |
| the archive, with a store that is full, stuck or slow | 236 restores; 21 rewinds and their undos | 31.20 to 31.27 |
| partitions, with failing disks and wrong clocks | 291,000 writes and 356,000 reads under about 720 faults | 31.40 to 31.44 |

## Tests of the fixes

Nearly every fix had made a new bug, and five of them new losses. So **no fix of a loss should be believed until someone else has tried it.**

| fix | found | new losses among those | still open |
| --- | --- | --- | --- |
| the archive is read back | 31.160 to 31.167; then 31.230 to 31.233 | 31.161, 31.233 | 31.230 to 31.233 |
| what a rewind replaced | 31.150 to 31.154; then 31.222 | | 31.152, 31.154, 31.222 |
| late writes, and pops' results | 31.170 to 31.177; 31.220, 31.221, 31.223 | 31.175, 31.176 | 31.173, 31.223 |
| etcd's start rule | 31.130 to 31.134 | 31.130 | 31.133, which is 31.90 |
| messages and lines through splits | nothing | | |
| imports, usage and patches | 31.140 to 31.147; then 31.224 | 31.140 | 31.147 |
| splits beside a rebuild | 31.190 to 31.195 | 31.193 to 31.195 | 31.191 |
| cluster clients, scripts and logins | 31.210 to 31.214 | | 31.210, 31.211. The fix of 30.27 was undone |

**Nobody else has yet tried** the fixes of 31.170 to 31.177, 31.190 to 31.195, 31.220, 31.221, 31.224, 31.2, 31.3, 30.80, 30.177, or the second fix of 29.193.
Neap now writes a record into etcd's log, and only etcd 3.4.23 has been run with that.

## Tests that were changed

| test | why | a second reader found it |
| --- | --- | --- |
| `PartitionCrossing.AClosedClientsPopsAtTwoPartitionsTakeNothing` | Balancing could bring in a third follower, and the pops then ran while their client was there. It now sets its scene and asserts it. | as strict |
| `SlowBackup.AndIfItsCommandIsNearlyAlwaysStopped` | Its random pauses took 187 to 234 s of the 235 allowed, in 0.6 too. They now come in turn. | as strict |
| `LateWrites.AListingDoesNotShowAKeyAsExpiredThatIsThenRenewed` | In 9 seeds of 40 a flush made the renewal run again, after the expiry. | as strict |
| `etcd_start_rule_test.cc` | Its model now has changes of members. | stricter on safety, but **it allows some hangs** (31.90), where it allowed none |
| 26.94's expected failure | It became an end-to-end test. | slightly weaker: it reads the catalog, and does not change it |
| `attendance_test.cc` | Four tests of trust in replies went with that trust. | justified, but narrower: late pipelined writes are now left to the primary |
| `paused_writes_test.cc` | Its new stories leave out a pause of the primary with stopped clocks, for a client that waits under 505 ms. One story of 2,800 had failed so. | **wider than its reason,** which covers only a pause at the moment of logging. The older stories are unchanged |
| `Ending.LeavesNoMemberAndNoNameAfterOneInterval`, for `PEXPIRE` | It failed in 6 seeds of 150, and in 10 with 0.6. A slice whose keys have all expired asks 3 s late by design, where 6 s are promised and the test allowed 1. | really wrong. It is **2.1 s looser** for the name in that one case |
| 16.161's expected failure | Only about a third of its purges are late, so four could all be on time. It now times twelve. | sound |
| the simulation's watch of the bucket | It is off in the 30% of trials with an archive that damage objects. | a loss of coverage |
| `KeepsItsNameOrPassesItOnWhicheverHostsHaveHeard` | A rebuild no longer guesses that a rewind was decided. | justified, but looser: it should also assert which names froze |
| `SplitAgainTest`, `ANewChildTakesNothingFromTheLogOfAnOldOne` | A split now needs a rebuild first. | weaker: that rebuild repeats the old split, so two cases no longer split into another number |

Any change shifts the simulation's random numbers, and each merge made two to four of its 4,100 tests fail. Those that were the tests' faults are above. Others were the product's:
[dials as a host returns](bugs/30.151-a-bill-that-is-lost.md),
[a share of a rate](bugs/31.80-a-share-that-came-late.md), [a draft that replaced a list](bugs/29.193-an-emptied-list-of-folders.md), and `db purge --archive`.
That took 5 s or more in 240 of 2,000 simulated runs, in 0.6 too. Hosts now look four times a second while they erase, and the command asks for no mark that can free nothing. The slowest of 2,000 then took 4.77 s.

## Leads

- One `db import --finish` from Redis 6 had not returned after 60 s, just after a pause with stopped clocks. 23 more runs did not show it.
- A blocked client whose host pauses for over 0.5 s gets a null if its push is then deleted. With one host paused, a later `LPOP` has passed clients that were blocked on others.
- `XREADGROUP NOACK` is not counted as a pop.
- A run whose only key is a large collection that has expired did not leave by itself, and waited for that late rewrite.
- After the only clock is set back, keys that were due within about 3 s still expire.
- At a quota, one refused message makes every publishing pop of its partition wait 3 s.
- A damaged label stopped all archiving, and `--emptied` was refused. Damaged usage makes a site's restore exit 1.
- A drop does not read back what is written during its scrub. `--accept-loss` does not get past an object that gives 500.
- Two rewinds at once left an orphan copy. In healthy splits `doctor` has warned that "its only clock was set back", and it says unavailable from a cession until the child serves.
- Hosts' guard against a fallen epoch misses a fork at an equal one, and a rebuild still takes the highest version.
- `KEYS` and `DBSIZE` by an outdated map can miss a slot that has moved.
