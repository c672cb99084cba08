# 20.2: a repeated restore ignored its answer about old expiries

**Found by** a test of upgrades and backups on real processes, by a model that had not written them.

A restore was cut off, and repeated with the other `--old-expiries`. It exited 0 and kept the first answer, so a busy set was wiped.

**Cause.** `SameSettings` left the answer out. Nor was it called for a copy that had no data yet, or with the settings that the repeat had asked for.

**Fix.** Every repeat compares each family's whole `Retention` with its own draft's, and fails if they differ, as the manual says.

**The same mistake elsewhere.** `upgrade --finish` and `upgrade --offline` ignored the flag once the format had risen. They now fail if it contradicts a stored answer.
Changing the answer then lost: under `tenant`, new expiries are stored just like the old ones.
The other flags of `db restore`, `db clone` and `db create --from` were compared or obeyed already.

**Why it was missed.** Tests repeated a command with the same flags.

**Tests.** `OldExpiries.ARestoreThatIsRepeatedWithTheOtherAnswerIsNotTakenForFresh` and `AnUpgradeThatIsRepeatedWithTheOtherAnswerFails`.
