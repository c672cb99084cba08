# 31.23, 31.27, 31.40, 31.41, 31.147 and 31.154 (open)

**Found by** tests of the archive, of partitions on failing disks, of imports and of rewinds, by models that had not written them. Version 0.6 has them all. The causes are from reading, and no fix has been tried.
Each has an expected failure in `tests/known_issues`, with a control.

| id | how it showed | cause |
| --- | --- | --- |
| 31.23 | A store that was full once stayed full, though the live data would have fitted twice. | `TakeUnneededParts` deletes only what is older than the oldest snapshot. Parts of snapshots that never finished are newer, and leave no room to finish one. |
| 31.27 | With a hung folder, restores and rewinds ignored `--timeout`, and a host did not exit. | `CheckLabel` is outside `Persevere`, and the exit waits for the store's thread. |
| 31.40 | Slots that a split was handing over could not be read while the disks were full. | The cession commits before its last flush, for which nothing is reserved. |
| 31.41 | A host whose only disk was full refused requests that it would only have forwarded. | `AllStalled` mutes every link, and requests are forwarded over links. |
| 31.147 | A pause of 5 s during an `SDIFFSTORE` stopped a live import for good. | `Calculation::Step` goes by the time that has passed, and not by the work done. |
| 31.154 | After a rewind that one host missed, with etcd down, old connections got only `TRYAGAIN`. | Not fully traced. That host still vouches for the original. |

31.200 is only a number for what several audits of 0.6 saw on busy machines: writes that paused for 0.73 s in a move or a SIGTERM. It has not been traced.
31.201 is one for what is left of [27.80](27.80-a-flood-from-slot-to-slot.md), where a flood took 39 to 57 MiB into a quota of 20, and for the refusals in the fill of `cold-1kb`.
