# 1.3: a host that started on another folder forgot the old one

**How it showed.** A host restarted on an empty path, and was refilled. Purges said "has left every copy" while the old folder had the value.
When two such folders came back after a power cut they outvoted the true copy: 0 of 200 writes were left, and a purged key was served.

**Cause.** A folder was known only by its path and by the labels beside it. With none found, nothing was missing. The simulation emptied disks,
but never kept what it had taken away.

**Fix.** Every folder has an id, and `neap/folders/<host>` has each host's. `host::RollCall` compares them at a start, and lists a folder that is gone
in the `removed` of each database that may lie there. Purges, receipts and `doctor` name it. Before a replica takes anything from a primary it
marks that entry as superseded. A replica that finds its own folder so marked stores that it is no witness, and only then takes the entry off.
A comma in a `dir` that does not exist yet is refused.

| option | why not |
| --- | --- |
| refuse to start | a disk that was really emptied must refill with no operator |
| one mark for the whole host | disks that are merely late would lose their votes in databases that had not moved on |
| a folder's id in each holder | it needs format 3, and a swap for each new replica |

**Tests.** `tests/admin/former_folder_test.cc`.

**Cost.** One more read of etcd at each start. A start on other folders lists every record, and makes up to two swaps for each replica. After
a disk is replaced, purges name it until an operator gives it up. No new format: version 0.2 ignores the key, and shows an entry as a removed host.

**A wrong guess.** The labels' roll call took any folder with an id for one of the host's own. Once every folder had one, a stand-in could keep the whole
host from starting. It now asks whether a label lists the folder.

**While the catalog is lost** a host finds neither its old ids nor any record to list them in, so nothing was named. It now notes that it came with nothing.
A rebuild lists an unnamed folder in each record that has such a host as a holder, and likewise for a host that is on a folder which some record shows as
superseded (`admin/lost_folders.h`). That costs a rebuild two reads for each host. Listing every holder that lacks the database would have named a folder for each host
that had properly erased one.

**What remains.** Format 1 has nowhere to list a folder, so it is listed once the upgrade is finished. The id of a folder that went with the catalog is unknown until it returns.
