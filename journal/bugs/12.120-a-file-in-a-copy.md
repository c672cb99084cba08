# 12.120: a file that was gone only from the old folder

## The problem

Seed 13006 of [the audit](../audit.md#the-thirteenth-audit-format-4) copied a running host's folder, deleted the original, and gave the copy its name.
A host looks for that once a second. Before it did, a rewrite freed a run file. The removal went to the folder that the host had opened, found nothing, and
counted as done. So `db list` said that the database was purged past a delete whose data was in the copy. The host exited 0.3 s later, and removed the file when it started.
Version 0.3 has the same code.

## The options

| option | what it covers | what it costs |
| --- | --- | --- |
| Excuse it, as a disk that has gone back before its host starts | Nothing | The audit is less strict |
| **Fail a removal that finds nothing, if another folder is in place and has that name** | An original that was deleted | A `stat` for each file that is not found |
| Fail any removal while another folder in that place has the name | An original that was moved aside too | A `stat` for each removal. A host could no longer go on in the folder that it opened |

The third was tried first, and `DiskTest.EveryCallStaysInTheFolderThatWasOpened` refused it. `DiskTest.AFileIsNotGoneWhileACopyInItsFoldersPlaceHasIt` fails without the second.

## What is left

If the original is moved aside, the host really does purge it, for up to a second. The copy in its place is then a disk that has gone back, and
[no claim covers that](4.1-old-disks.md#when-a-host-has-started) until the host has started on it.
