# 30.40: A repeated `--finish` claimed writes that it lacked

**Found by** a test of the operator's tools by a model that had not written them.

etcd went down during `db import --finish`, which failed. The tenant went on writing to its old server. The next `--finish` said that the database "has all of its source's writes", with 0 of the last 1,000.

**Cause.** The first run had sealed the position, which ended the following. The second took a sealed position for done, and never asked the source. By reading, a seal also hid that an import had stopped.

**Fix.** A command succeeds only on a seal that it has set after its own check of the source. The primary lifts a seal that has not been used in 2 s, and follows again.
It first raises the record's version, and the command swaps only the version that it read before it sealed. So a seal is either used or lifted, never both.

| not built | why |
| --- | --- |
| Have the repeat check the source, and refuse if it was written | True, but one failed command would end an import of days. |
| A message that lifts the seal | One that is delayed could lift a later command's seal. And the source's backlog would run out before anyone sent it. |
| No seal: stop once the record changes | A transaction that is under way could then overwrite a tenant's first write. |

**Cost.** A repeat waits up to 2 s. Nothing stored has changed. While the primary runs 0.6, a repeat after a seal fails, as that version lifts none.

**Tests.** `LiveImport.AFinishCatchesUpPastTheSealOfAnEarlierOne`, `AFinishThatIsCutOffAtAnyPointLeavesNoWriteBehind` and `AnImportThatStoppedIsNotMadeWholeByAnEarlierSeal`.

## 31.142: what that left

**Found by** a test of this fix by a model that had not written it. The link to etcd failed just after the swap. The command exited 1 though the import had ended, and the repeat said only that it "follows no source".
Every error from the swap on now says that the import may have ended, and the repeat says what it may lack. The repeat still exits 0: it must be safe to run again, and it can't ask the source, whose credentials went with the import.

**Test.** `LiveImport.AFinishThatFailsSaysSoIfItMayHaveEndedTheImport`.
