# 11.10: a host never started while `statvfs` hung on one of its folders

**Found by** a tester of the fix for [10.22](10.22-a-start-beside-a-stuck-disk.md).

**How it showed.** After 140 s no replica on its two sound disks took part. It takes a file system that can block in that call, as NFS can.

**Cause.** The main thread asked where the folder lay, with no limit. The simulation does not run that code.

**Fix.** The thread that prepares each folder asks first, within its minute. A disk that begins to hang in the moment between the two still holds the start up.

**Test.** `test_the_other_folder_serves[remote]`, in `tests/e2e/test_stuck_disk.py`.

**Cost.** Two more calls for each folder at a start.
