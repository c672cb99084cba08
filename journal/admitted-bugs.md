# What the journal had admitted

These were limits on the pages of bugs that were fixed, or leads. Each was read again for 0.5, by a model that had not written it.

| what | verdict |
| --- | --- |
| `NoteRemoval` forgets folders too soon, and `AfterStart` clears `removed_unread` | Fixed, as [21.51](bugs/21.51-a-removal-forgot-folders.md) |
| `TakeBatch` overlooks conditions | Fixed, as [22.113](bugs/22.113-conditions-in-one-batch.md) |
| An old password works while its primary lacks etcd | Fixed, as [22.115](bugs/22.115-a-password-that-could-not-be-ended.md) |
| A rolled-back backup can win an election before it has its files | No loss. It wins only with a log as long as a second witness's, fetches the files from its peers, and is no proof for an erasure until it has them. On real processes, with the primary killed 0 to 0.6 s into a catch-up of 60 MB, it led after 2 runs of 5. All 3,300 keys were read within 2.4 s in each. The time of a failover is promised only for three replicas in sync |
| [12.2](bugs/12.2-a-count-of-many-moments.md): `DBSIZE` takes many moments under a primary of 0.3 | No bug of this version. That primary can't hold a moment, and its manual says so. Refusing its counts would break tenants during a rolling upgrade |
| [10.24](bugs/10.24-writes-through-a-stalling-host.md): a stall of over 4 s leaves a write's outcome unknown | No bug. `outcome unknown` is true, and a request must end. Formats before 3 no longer run |
| [11.11](bugs/11.11-an-earlier-requests-time.md): a purge that a fast clock dated stays open until that time | No false claim. It reads as unfinished, and holds up no later request |
| [12.5](two-clocks.md): keys whose ends lie between two clocks are refused while nothing decides | No fix is possible. Either clock may be the wrong one, so either answer may be false |
| [12.7](bugs/12.7-a-count-after-a-salvage.md): counts fail after a salvage that was cut off, while a damaged file remains | No bug. The count can't be known, and only an operator may give up that file |
| [12.61](bugs/12.60-the-logs-time-taken-for-the-keys.md): a client that blocked while the only clock was fast is served after later ones | **Fixed** [later](bugs/12.61-a-wait-dated-by-a-fast-clock.md) |
| [4.5](bugs/4.5-slow-backups.md#why-something-must-stay): a slow backup fetches sealed values whose purge is due | **Open, and no fix is possible** while such a backup is to finish. The count on that page holds. The only other answer is to fail every backup that takes longer than an interval. That was the first fix, and it left a large tenant with no backup |
| [12.120 and 1.1](bugs/1.1-late-mounts.md): `cp` into a running host's folder can race its write | **Open.** See below |

## Why the race with `cp` stays

`cp` opens the file that is there and writes into it. The host notices at its next check, and refuses the folder. The source of the copy is untouched.

| idea | why not |
| --- | --- |
| take away write permission once the file is open | Root ignores it, and `cp -f` replaces the file |
| a lease | It ends after 45 s, so not for a frozen host, and it holds back every reader too |
| the immutable flag | It needs a privilege, and stops the host's own writes |
| write to a file that has no name yet | A commit must survive a power loss, which takes a name |
| a new file for each commit | A sync of the folder for each write |
| names that no other folder has | A copy of the host's own folder still has them. And it needs a new format of the log. The first reason [was wrong](limits-with-no-fix.md#a-file-that-is-copied-into-a-running-hosts-folder) |
