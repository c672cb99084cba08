# `purged_through` is proved or unknown

**The problem.** One number was asked never to be false and never to fall. No number can do both: a dead disk looks like one that went back in time and then died.
Three bugs had stayed open for that reason, and each fix before them had added a guard.

| bug | what was seen |
| --- | --- |
| [4.1](bugs/4.1-old-disks.md), [9.20](bugs/9.20-old-disk-that-cannot-be-used.md) | The figure passed a delete whose value lay in a folder that had gone back, and that nobody could read |
| [4.10](bugs/4.10-claims-taken-back.md) | A figure that was shown while etcd was down fell back |

**The rule.** There are two figures.

- `purged_through` rests only on folders that have just been read. If one that holds the database or once did is unread, it is null.
- `last_proved` is history: at T1 it was purged through T0. No later fault makes that false, so noting it needs no guard.

`admin/proof.cc` is the one place that makes either. A view that has not been through it has no figure.

**What went.** The catalog's time as a stand-in for a silent host; a replica's lowering of that time, with its swap for each database of an unreadable folder;
the condition on hosts' starts in each note, and the listing of all starts by every command; the controller's memory of starts; and the scouring of a log up to a time that somebody may have been told.
Those were the fixes of 8.93, 8.94, 9.11, 9.21 and 9.22. Their tests stay, and now ask the report.

## Choices

All but the last two rows were weighed on paper.

| question | chosen | the other way |
| --- | --- | --- |
| Who notes `last_proved`? | Whichever command proves it | The plan was that reports stop writing, and the controller notes. But a figure that is shown and not stored falls when a host dies, and one that is only noted each interval is a week old just after `db purge`. The controller would also need a second way to prove: it knows neither unread folders nor unchecked clocks |
| Where? | In the record, from format 6 | A key of its own needs no format, but is gone whenever etcd is. Hosts keep copies of the record |
| Is it shown before it is stored? | No | That is 4.10 again. Without etcd, `purged_through` rises and `last_proved` stays |
| Does lateness go by it? | No, by each holder's noted time | One dead former holder would stop all proofs, and so make every database that was ever there late |
| Is a removed host given up? | Only with `--wiped` | Its disk has the deleted data for certain, which a former holder's only may |
| Does a wrong clock take `last_proved` back? | Yes, as it does any time of that clock | History by a fast clock is false too |
| A holder that starts without etcd | Unknown, until it has told the catalog of its folders | The first version counted it. It may be on a copy, whose original is then in no record |
| Hosts answer at different moments | Two rounds, and the lesser counts | See [24.120](bugs/24.120-a-name-in-a-part-file.md) |

**Cost.** The figure is null while any such host is away, and after a crash until leftover files are gone: up to a five-hundredth of the interval on a busy host.
A record that remembers no former holders, as after a rebuild, needs every host to answer. `purges` and `db list --json` list the catalog and ask for the replicas twice.
A cluster where nobody runs a report has no `last_proved`; `db show` still gives each holder's noted time.
A host that starts on an old disk and dies again can read as `on time` for up to an interval, beside a null figure. It used to read as `unknown`, and does again since [30.125](bugs/30.125-on-time-beside-an-old-disk.md).

**What a check then found.** A test on real processes, by a model that had not written the rule, got three false figures from its first version.

| bug | the folder that was left out | now |
| --- | --- | --- |
| 26.90 | One that a former holder no longer found, in the seconds between a rebuild and that host's putting its history back | A listed host that has no history counts as unread |
| 26.91 | A `files` folder that had been moved aside. The host knew, and only `db salvage` asked | The host reports its note, and purges name it too |
| 26.92 | That of a former holder which was removed unread, after a rebuild | A tombstone says whether its host left clean, and a rebuild counts any other as unread. A host keeps a list of the folders that it has left in those that it uses |

26.92 was at first left open as a limit, since counting every removed host after a rebuild would cost one command for each host that a fleet has ever retired. With the mark, only those removed before format 6 do.
Keeping the record's former holders through a rebuild was the smaller cure. But a later record may have had more, and it can't tell a host that left clean from one that did not.

**Tests.** `AnUnreadFolder`, `OldDiskClaims`, `tests/admin/files_in_passing_test.cc` and `tests/e2e/test_shown_figures.py`. The simulation's `db show` no longer excuses a disk that had gone back, or a removed host.
