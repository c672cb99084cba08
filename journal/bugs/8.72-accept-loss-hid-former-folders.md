# 8.72: `db accept-loss` did not show folders that were not mounted

**How it showed.** Both in-sync hosts started before their disks were mounted. `status` and `why` advised only `db accept-loss`, which said that each
"has nothing". Their folders had every write, and lost them when they were mounted after that.

**Cause.** The fix for 1.3 lists such folders in the database's record, but only purges and `doctor` read that list.

**Fix.** The reason for not serving names each former folder that is still a witness. `db accept-loss` has a line for every former folder, and for
every host that was removed while down.

**Test.** `FormerFolderTest.IsNamedToWhoeverWouldAcceptLoss`.

**Cost.** None. No wrong guesses.
