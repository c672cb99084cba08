# 8.96 to 8.98: three excuses of the siege hide broken promises (open)

**How they showed.** The simulation's siege was corrected after it failed, and a second reader then held each correction to the promises. Three go further than those do.
`KnownIssues::kChecked` runs a trial without them. No fix has been tried for any.

| bug | what happens | test, which is expected to fail |
| --- | --- | --- |
| 8.96 | A host with a lastingly slow disk misses a purge deadline. In seed 292 the value is in a `.part` file that has been unlinked. The cause is not traced | `Trial.AHostWithASlowDiskShouldPurgeInTime` |
| 8.97 | `PlaceOffFullHost` leaves a pinned primary where it is, though the manual says only that balancing does | `PlacementTest.APinnedPrimaryShouldLeaveAFullDiskToo` |
| 8.98 | In format 1 no host steps aside, and no job leaves a crawling worker | None. Earlier builds showed it, but a short sweep without the excuse found no seed for it |

Two more excuses are fair but too wide. One database's failover excuses the lateness of all, and a host may exit for one of its two folders.
