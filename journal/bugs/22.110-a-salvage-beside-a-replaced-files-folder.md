# 22.110: a salvage erased keys that were sound in a `files` folder that had been moved

**Found by** a test of the fix for [20.13](20.13-a-salvage-beside-an-unmounted-disk.md), by a model that had not written it.

**How it showed.** A file was damaged on two hosts. The third's `files` was swapped for an empty one, while it ran or while it was stopped. `db salvage --yes` erased 154 of 500 keys.

**Cause.** The label was still there, so no former folder was noted. The host took what was left of the file from its peers, and so had a third damaged copy.

**Fix.** `files-place` says which folder `files` is, by its inode and birth time. The host compares them each second, and whenever a verify finds damage. While they differ, a salvage refuses.

| option | why not |
| --- | --- |
| refuse if a copy is missing rather than damaged | It is missing only until the remains have come. And a file that was deleted is no reason to wait |
| make it part of the data folder's `place` | Every upgraded host would seem to have been copied |
| a new field in `Verified` | It would be dropped until `upgrade --finish`. The note is one of the `problems` instead |

**Cost.** About ten system calls a second for each data folder, off the loop. A folder that was swapped under an earlier release is not noticed.

**Why it was missed.** The simulated disks have no inodes.

**Test.** `test_a_salvage_waits_for_a_folder_of_files_that_was_replaced`.
