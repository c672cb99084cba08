# Several disks on one host

A host had one folder, and a real one has several drives. Striped into one file system, a drive that fails takes every replica with it.

| option | why, or why not |
| --- | --- |
| Each folder is a node in the catalog, as in Ceph | Failure, replacement and purging would need no new code. But the fleet would have several times the nodes and links, operators would deal with folders where they mean hosts, and most requests would be forwarded within the machine. |
| One log, and files spread over the disks | The log's disk would still take everything, and every commit would queue for it. |
| **A log, a file store and a condition for each folder** | Chosen. Links, leases and the catalog still know only hosts. A heartbeat's answer lists each folder's condition. |

Only the last was built, and it has not been timed on separate drives. Memory is split equally, which is simple and costs a host whose writes all go to one folder.

## Away, never empty

A disk that is not mounted leaves an empty folder. A host that took it for new would have no copy of those databases, say so, and take its name off their
records, while the deleted data was still on the disk. So each label lists all the folders, and only an operator can give one up.

If a folder can't be read at the start, nobody knows what is in it. A list of its replicas in each other folder would have to be synced before any
replica was made. So the host takes every replica that it does not find to be there, and accepts no new ones until the folder is back or given up.

For the same reason a replica is not rebuilt in another folder of the same host. The host would then have two copies, and would have to remember the old one across
restarts. The price is that a cluster with no spare host stays a copy short until the operator acts.

The simulation found one hole. With the catalog lost as well, such a host knew of no replica, and its silence counted as having purged it. It now answers
"unknown" for any database that it is asked about and has not seen.

## What the controller hears

It knows only hosts. A folder that has failed, or is nearly full, marks its replicas as not fitting, which already had them moved. Placement had to learn not to
choose a host that has said so of a database: it had room in its other folders, and was often the best home for the replica that it was losing.
