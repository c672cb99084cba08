# Four bugs that were said to have no fix

Each argument was read again for 0.6, with the code, by a model that had written neither and that looked for a way round it.

| bug | verdict |
| --- | --- |
| [21.24](bugs/21.24-jobs-lost-in-a-failover.md): a popped job reaches nobody | It stands where the client's connection ends. Three other scenes could be cured, and give a true error |
| [4.5](bugs/4.5-slow-backups.md): a slow backup fetches values whose purge is due | It stands |
| [12.64](bugs/12.64-a-fast-clock-that-stood-still.md): the only clock is wrong | It stands |
| [12.120](bugs/1.1-late-mounts.md): a file that is copied into a running host's folder is overwritten | **It falls.** A fix is possible, and is not built |

## A pop whose reply is not read

Take two runs. In both, a pop commits, its reply leaves the host, and the client's machine then dies. In the first the client had read the reply and done the job. In the second it had not.
The nodes get the same bytes at the same times, so they act alike. If they put the element back, the first run does the job twice. If they don't, the second loses it.

| idea | why not |
| --- | --- |
| Go by TCP's acknowledgement | It says that the client's kernel has the reply, and not that the program read it. It can be lost too |
| Take the client's next command for a receipt | A worker may do its job, and die before it sends another |
| Put the element back if the reply was never sent | Only the client's own host knows that, and in the scene that matters it has died. Other clients have also seen the queue without it, so this would be a push that nobody sent |

Only a receipt from the program tells the runs apart, and it too leaves a job that may be done twice. `BLMOVE` and `XREADGROUP` are that protocol.

**What the argument does not cover.** The bug's row also named three scenes in which the connection stays open:

| scene | the worker gets | a cure | its cost |
| --- | --- | --- | --- |
| every replica restarts | `outcome unknown` | Store the pop's result in its entry of the log | The log holds each popped value twice, and must purge both |
| an outage of over 5 minutes | `outcome unknown`, or `TRYAGAIN` | Wait without end | No bound on the results that are kept, and a worker on a host that is cut off never moves |
| `rq worker --burst`, in an outage of over 4 s | the same | Know more of that library's keys | One more special case |

Those replies are true, so they are failed requests, and no wrong answers. The first two [have since been cured](bugs/21.24-jobs-lost-in-a-failover.md#a-pops-result-in-the-log), as long as the pop is in the log.

## A backup that outlasts a deadline

[The count](bugs/4.5-slow-backups.md#why-something-must-stay) shows that a backup of one moment, of a database that changes faster than the backup is read, needs bytes from before the deadline.

| idea | why not |
| --- | --- |
| Copy each slice at its own moment, and replay the log to join them | The log must then be sent as fast as it is written. The count takes a database for which it can't be |
| Fail the backup at the deadline | Such a database then has no backup at all |
| Have the backup drop what has since been deleted | It is then no moment of the database |

What stays is encrypted under a key that only the backup holds. The backup is about to hold the same values in clear, where no purge reaches. So nobody can read anything that they could not have read had the backup been quick.

## The only clock

[The argument](bugs/12.64-a-fast-clock-that-stood-still.md#why-no-program-can-tell-if-there-was-no-step) builds two runs with the same readings of every clock, one of which is wrong by any amount.
It would fall if the machine had a reading that goes on through a pause. The processor's counter and the battery's clock are the hypervisor's to stop. The kernel's estimate of its own error, from `adjtimex`,
grows by the same stopped clock. A time server would do, but that is a second machine.

## A file that is copied into a running host's folder

The argument was that no call writes to a file only if it is unchanged. That is true, and these don't help:

| idea | why not |
| --- | --- |
| `O_EXCL`, `link`, `renameat2` | They guard a name, and `os::Custody` already uses them against `mv`. `cp` keeps the name and the inode, and writes into it |
| `O_APPEND` | It overwrites nothing, but still adds to the stranger's file. It also gives up segments that are filled ahead |
| A lease | The kernel takes it from a host that is frozen for 45 s |

But the host needs no such call. It can spoil a stranger's segment only because both folders number theirs from 1. **Put the segment's random salt in its name.** Another folder's segments then arrive beside the host's own, and are never opened for writing.

This [had been rejected](admitted-bugs.md#why-the-race-with-cp-stays) since a copy of the host's own folder has the same names. That does no harm. Only the process that made a segment appends to it, so a file of that name is an earlier state of that very segment,
and has nothing where the next batch goes. A wipe does write into older segments, but it changes only records that are to be purged.

**Cost.** A new name for segments from format 6, beside the old one, in the nine places that make a segment's path from its number. The test must copy a real second folder, since it now forges a stranger under the host's own name.

**Gain.** Small. The copy's source is untouched either way, and the host refuses the mixed folder either way, so the operator must empty it and copy again. No acknowledged write is lost, and no answer is wrong. It was not built or tried, and the bug stays open.
