# 15.93: a restore stalled on a host that was cut off

A restore sent its data to the first member that answered the command, again and again. If that host could reach neither etcd nor its peers, it never came to lead.

A member now has five seconds from its answer to become the primary, and then the next gets the data. That showed a second stall: the copy served, but the command waited for the host that was cut off to catch up.
A copy's member that has no primary, and says that it can't reach the catalog, now counts as away.

`Archive.ARestoreGoesOnPastAFirstHostThatIsCutOff` tests both. The simulation missed it because it lets an operator's command fail during faults.
