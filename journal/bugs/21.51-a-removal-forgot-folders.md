# 21.51: `host remove` lost track of folders, and a purge said "every copy"

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** A drained host started on an empty folder, and purges did not name its old one. Either its removal had been killed halfway, or it had last run 0.3 and was removed while down.

**Cause.** `NoteRemoval` forgot the folders before the host was removed. And for a host with no history it set only `removed_unread`, which the next start under that name clears.

**Fix.** The folders are forgotten only after the removal. A silent host with no history is given one, from the ids that it last ran on, or a stand-in if those are unknown too. Its next start then clears only those that it finds.

**Why it was missed.** The simulation runs no 0.3, and the first case needs a kill between two writes.

**Tests.** `UnreadTest.ARemovalForgetsNoFolderWhileItsHostIsListed`, `AReplacementDoesNotClearTheNameOfAHostThatHadNoHistory`, and `ButItsOwnFolderDoes`.

**Cost.** If the command is killed between its two writes and the name is used again, a clean folder is named until it is given up.
