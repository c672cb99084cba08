# 30.150, 30.151 and 30.152: A bill was lost, and `usage` exited 0

**Found by** a test of the operator's routine tasks by a model that had not written them.

| id | how it showed | cause |
| --- | --- | --- |
| 30.151 | Three hosts were swapped by `host remove`, with no fault. The bill went from 3,000 requests to 0. | A drain did not wait for the sheets. |
| 30.150 | A lost zone took all that one host had ever counted. | The three keepers were chosen by name alone. |
| 30.152 | So did disks that were emptied 22 s apart. | An empty host asked for nothing, and the others looked every 2 minutes. |

In none could the command tell that a sheet was missing.

**Fix.** Sheets are placed, drained and mended as replicas are. [The design](../usage.md#keeping-the-copies) has the options.

- `SheetRing` puts the keepers in different zones, and then on different machines.
- `SheetCopies` has keepers compare their sheets both ways, and counts only what is on a disk. A host with a new disk begins within a second or two. At first any host with no sheets did, which added dials just as it came back. A keeper that stays away is replaced.
- A drain ends only once the host's sheets are on the disks of those that stay.
- The catalog lists the sheets (format 7), and a bill that lacks one fails. `--accept-loss` gives the rest, since that day could otherwise never be billed.

**What stays.** Without the catalog the bill can't be checked, and says so. If the catalog and all copies of a sheet are lost together, nothing knows of that sheet.

**Cost.** A write to etcd for each host, after each start and then hourly. A drain takes about 0.1 s more, or 3 s beside a silent keeper.

**Tests.** `Usage.HasLeftAHostOnceThatIsRemoved`, `AnEmptyDiskFetchesItsSheetsAtOnce`, `AHostThatStaysAwayIsReplaced`, `ABillThatLacksASheetFails`, and `SheetRing.SpreadsCopiesOverZonesAndThenMachines`.

## What that left

**Found by** a test of this fix by a model that had not written it.

| id | how it showed | fix | test |
| --- | --- | --- | --- |
| 31.146 | `host remove` did not wait for a host of 0.6, so an upgrade by swapping hosts lost half of a bill. | The command copies such a host's sheets itself. | `Usage.IsCopiedFromAHostThatCannotHandItOver` |
| 31.144 | With all three keepers lost, a former keeper's old version passed the check. | The catalog is told of the first version after a change of keepers. | `AFormerKeepersOldVersionDoesNotPassForTheWhole` |
| 31.145 | Nothing read a finished sheet, so flipped bits piled up. Then even `--accept-loss` failed. | Each comparison reads eight sheets, and that flag covers damage. | `ADamagedCopyIsMendedThoughNobodyAsksForTheBill` |

The fix of 31.144 first waited for a version after the one at which it noticed the change, which never came if the host only forwarded (31.224). It now lists that one too. Only a script on real processes shows that.
