# 20.12: a rebuild undid an accepted loss, and all that came after it

**Found by** a test of the runbook on real processes, by a model that had not written it.

`db accept-loss` overruled two hosts, and the database went on elsewhere, with new writes and a new password. Later etcd was lost, and the two came back first.
A plain `catalog rebuild` put their record back and exited 0. The old password read old values, and writes were acknowledged that could not be kept.

**Cause.** `Strays::Judge` took a record for the last if all of its in-sync hosts had it. That holds for every change but an override, which is made without them.

**Fix.** Two rules, since neither is enough alone.

- An override leaves notes in the directory, as a missed drop does. `overruling/<id>` comes before it, since the command may be killed: an earlier record then waits for every host. `overruled/<id>` comes after it: an earlier record is then put back only by name.
- Every host with the notes may be silent. But only a holder can be let lead. So a database with no primary waits for all of its holders, in sync or not. One that answers has a later record, or the notes.

| option | verdict |
| --- | --- |
| one note, after the override | A command that is killed leaves none |
| one note, before it | An override that never took effect would set the only record aside |
| wait for every host, always | One dead host would freeze every database |
| notes for every database of `catalog rebuild --accept-loss` | Thousands, on every host for good. They are left out if only one host is silent, and it can't have been in sync alone |

**Cost.** After a loss of the catalog and a restart of a database's hosts, a silent replica that was out of sync now keeps it frozen, until it returns or `--accept-loss` is given. No format changed.

**What is left.** An override by 0.4 has no notes, so only the second rule covers it. If its survivor has passed the database on, the later hosts refuse the catalog when they return, and keep their data.
A rebuild now refuses that catalog too. It had compared only the records that name a host.

**Why it was missed.** A test told this very story, but asked only that the survivor's data outlast it. `WaysOut` reads only at its end.

**Tests.** `OverruledHosts.*`.
