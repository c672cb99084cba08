# Checks of the archive

A second reader followed [the manual](../docs/archive.md) on real processes, and read the simulation's checks.

## 15.62: an upload that arrives after a receipt

A put that got no answer could arrive after its object was deleted, and after a receipt had said "every copy". That held even when its retry had succeeded.

| option | verdict |
| --- | --- |
| Hold every claim for two minutes after an upload or a failover | Each `db purge --archive` of a busy database would wait that long. |
| Each host remembers its unanswered puts | A host that is silent or has restarted can't say, so every restart would hold every claim. |
| **A notice in the store, put before an upload and deleted if every put was answered** | Chosen. It outlives its sender, and whoever lists the folder sees it. It costs two requests for each snapshot, and two more for each 10 s of upload. |

A notice allows puts for 40 s, and expires two minutes after that. So a drop or a hand-over in the middle of an upload holds claims for 160 s.
It is put before the snapshot is taken. Put after, it made a slow store either hold up purges or lose each file before it was read.
It rests on the store carrying out a request within two minutes or never, and on the hosts' common time. [Reservations](bugs/16.50-a-very-late-upload.md) have since replaced it.

The simulation now checks claims in every trial, and counts a put that is on its way as stored. That alone did not catch the old code in 61 seeds, so three tests (`LateUpload`) delay one put on purpose. Each failed before the fix.

## Other findings

| bug | what happened | now |
| --- | --- | --- |
| 15.90 | A database was dropped, and the catalog lost and rebuilt. Its objects stayed for ever, and no receipt named them. | Every receipt names them, and the controller erases them after a window. It counts that window in its memory: too late is named, and too early would be a loss. |
| 15.91 | The store's folder was empty, as when it is not mounted. Running `archive set` again gave it a new label, and receipts then passed over the real archive. | That takes `--emptied`. |
| 15.92 | Once a name is used again, no command can erase the earlier database's archive ahead of `--keep`. | [Mended](bugs/15.92-a-namesake-in-the-archive.md). |
| | In trials with the archive, no marker was looked for in any other database's files, from the start. | Only the folders of databases that were restored from the archive are excused. |

## What held

- In a folder and in SeaweedFS, under writes: `--off` and on again, also after a whole window, `--no-archive` and back, and a primary that was killed or paused. Each of 16 restores was one moment, within 0.2 s of the one that it printed.
- A change of store and key, and back. The wrong key was refused, the store that was left was named, and old moments were restored.
- Clones, an import, and a drop and a new database under one name: `--at` chose the right one.
- After `accept-loss`, both a moment of the lost writes and the present were restored. So was a live database after a lost catalog.
- With every snapshot emptied, a restore was refused by name, and `db purge --archive` made a sound one.
- A cluster of 0.3 refused the archive until it had format 4, and then archived and restored its old data.

While the catalog is lost, `archive show` says that there is no archive, though `purges` names it. The store's secret key was in no output.
