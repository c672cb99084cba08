# 9.31: a primary that could not open its files went on leading

**How it showed.** In a sweep of the simulation, once a failover excused only its own database's lateness. Every call on a name failed on an idle primary's disk.
Its rewrite failed again and again, and a deleted value stayed on both sound backups past its deadline.

**Cause.** A host probes its disk only after something has gone wrong with a file. A failed read, write or removal counted, but a failed open did not, since it is no fault of the file's.
With no writes, nothing else met the fault.

**Fix.** A failed open counts too. The probe then decides whether the disk is failing.

**Test.** `ALastingFault.ThatKeepsAnIdlePrimaryFromOpeningItsFilesHasItGiveWay`.

**Cost.** A host that is out of file descriptors for over 2 s gives way even if it only reads. It already did if it wrote.
