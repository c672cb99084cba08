# 22.60 to 22.62: three gaps in the fixes of the operator's tools

**Found by** a test of those fixes on real processes, by a model that had not written them, before any release had them.

| bug | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| 22.60 | `catalog rebuild --accept-loss` freed the name of a database whose hosts were only cut off. After a restore there were two | [21.61](21.61-overruled-hosts-that-run-on.md)'s fix asked only if a record was overruled | It asks before any loss | `OverruledHostsThatRunOn.KeepTheirDatabasesName` |
| 22.61 | After a drain, a salvage passed a `files` folder that had been replaced, and erased 77 of 500 keys | [22.110](22.110-a-salvage-beside-a-replaced-files-folder.md)'s fix asked only the members | It verifies former members' replicas too, at the cost of reading them | `Salvage.WaitsForAReplacedFolderOfFilesOnAHostThatItHasLeft` |
| 22.62 | `upgrade --finish` refused no answer, `family` and `tenant` alike | [2.4](2.4-family-ttl-from-the-last-write.md)'s fix applied an answer for all to the families that 0.4 had settled | It covers only the rest, if there are any | `OldExpiries.OneAnswerForTheRestLeavesThoseThatVersion04Got` |

**Why they were missed.** In the fixes' tests one replica always answered, no replica moved, and no family had an answer yet.
