# 30.42, 30.156, 30.176, 31.24: reports that understated the archive's lag

**Found by** tests of the operator's tools and of the archive, by models that had not written them.

**The cause.** BEHIND counted from when one writer had noticed one kind of change, and no report passed for no lag.

| id | how it showed | the fix |
| --- | --- | --- |
| 30.42 | BEHIND began again from 0 with each new primary | It is unknown until the store is listed, and then dated by the first write that the store lacks. `status` counts a primary that can't list as behind |
| 31.24 | With partitions and a slow store it was under half the truth | It counts from the first write after the mark, and not from when the mark was stored |
| 30.176 | A replaced password was lost with the site, though BEHIND was 0 | A record that the store lacks counts too |
| 30.156 | `status` said `keeping up` while no primary served | It says for how many databases that is unknown |

**What it costs.** If a new primary can't go on with the stored log, BEHIND counts from the newest stored moment until its first snapshot. That may overstate it for an idle database.

**The tests.** `tests/archive/behind_test.cc`.
