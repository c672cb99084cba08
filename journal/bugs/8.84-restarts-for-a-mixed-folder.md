# 8.84: a host kept restarting for a folder that files had been copied into

**Found by** a tester of the fix for [8.41](8.41-folder-failed-at-the-start.md).

**How it showed.** A host's second folder had the note of [1.1](1.1-late-mounts.md), and a database needed it. The host started itself again every 7.5 s.

**Cause.** Its probe opened the folder without looking for that note, and so found that it worked. The start that followed did look. Simulated disks have no such note.

**Fix.** The probe opens the folder just as a start does.

**Test.** `test_a_host_does_not_keep_restarting_for_a_folder_that_files_were_copied_into`.

**Cost.** None.
