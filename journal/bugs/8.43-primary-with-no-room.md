# 8.43: a primary with no room kept deleted data on sound hosts

**How it showed.** In a simulated siege. Another program took all of a primary's disk, and a deleted value stayed on both backups past its deadline.

**Cause.** A backup that can't store a file is evicted, but a primary that could not flush or rewrite went on leading.

**Fix.** It hands over to a replica with room, and gets the lead back only after 30 s. The controller moves a replica off a full host even though its database is not settled.

**Tests.** `AFullDisk.ThatLeavesAPrimaryNoRoomKeepsNothingOnTheOtherHosts`, and `ALastingFault.ThatLeavesAPrimaryNoRoomHasItReplacedThoughItHasHandedOver`.

**Cost.** A handover. A preferred primary that restarts with a full disk waits 30 s for its role.

**Wrong guess.** The handover alone left the database unsettled, so balancing passed it over and it refused to grow for ten minutes.
