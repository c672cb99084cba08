# 8.77: a stand-in folder took data before the catalog knew its id

**How it showed.** A host with three disks started on their bare mount points, and was stopped 2 s later. One of the three stand-ins had a tenant's files.
Purges named the other two, and never that one. A run of random changes to folders found it, by searching the disks after each purge.

**Cause.** The roll call waits only for the first new folder's label. The others took replicas once the labels listed them, but their ids reached the catalog up to 2 s later.

**Fix.** Replication learns a folder's id only once the catalog has it, and a new folder takes no replica until then.

**Test.** `FormerFolderTest.AStandInIsNamedHoweverSoonItWasGivenData`.

**Cost.** For up to 2 s after such a start, new replicas go to the host's other folders.

**Rejected.** Passing such a folder over only when one is chosen: it was then reported as in use before it was. Waiting for every label before the roll call. One stuck disk would then hold up the rest.
