# 30.48, 30.46, 30.154, 30.153, 30.158, 30.51, 30.175, 31.70: a rewind was taken for a drop

**Found by** tests of operators' commands, of guards and of stock clients, on real processes, by models that had not written them. 31.70 was found by reading, during the fix.

**The cause.** From a rewind's deciding swap until the copy is renamed, the name led to a tombstone. Each caller had to know that this was no drop, and most did not.

**The fix.** `catalog::Resolve` follows [a rewind that is decided](../what-a-rewind-replaced.md), for hosts and for commands. A command that a rewind overtakes goes on with the heir, or says that the database was rewound.

| bug | how it showed | now | test, in `Replaced` |
| --- | --- | --- | --- |
| 30.48 | `db purge --wait` succeeded, and purged nothing | It purges the heir, even if it began before the switch | `LeavesAPurgeAtTheSwitchToItsHeir`, `AndAPurgeThatWasWaiting` |
| 30.46 | The right password got `WRONGPASS` | A login waits for up to 4 s, and then gets `TRYAGAIN` | `MakesNoRightPasswordWrong` |
| 30.154 | Clients got `ERR the database was dropped`, and workers of Celery and RQ exited | The connection is closed in place of any reply | `ClosesItsConnectionsWithoutAnError` |
| 30.51 | `db set --all` passed over the database | It changes the heir | `LeavesAChangeOfAllDatabasesToItsHeir` |
| 30.158 | An error said that a live database "is not archived", and `purges` listed it again as dropped | What was replaced has a row only while it may be late | `DoesNotSayThatItsHeirIsLeftOutOfTheArchive`, and the next |
| 30.153 | Receipts had another id and date of creation | They have the tenant's | `test_a_rewound_database_is_the_same_one_in_receipts_and_purges` |
| 30.175 | A password that had been replaced opened the copy that a killed rewind had left | A copy takes no login until it has the name | `HasACopyThatTakesNoLoginBeforeTheSwitch` |
| 31.70 | `db drop` found only tombstones, so it asked nothing, and then erased the live copy | It waits for the heir, and asks | `IsNotWhatItsNameStandsForAtTheSwitch` |

The random simulation now fails if the tenant of a rewound database is told that its password is wrong, or that it was dropped.

**The cost.** If no host of the original lets go, commands that name the database time out, and say why. Each flush of a connection makes one more virtual call. A receipt needs the catalog once more.
