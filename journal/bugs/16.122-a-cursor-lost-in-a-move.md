# 16.122: a cursor was lost when its primary moved

A `SCAN` that alternated between two hosts got `ERR invalid cursor` in 3 splits of 8.

A cursor was in the memory of the primary, and of the host that gave it. Balancing moves primaries within seconds of a split, and the new one had none.

| option | cost |
| --- | --- |
| Hand cursors over with the lead | Up to 1 MiB for each database in a handover, and nothing for a failover |
| Ask the other members | The old primary may no longer be one |
| **Put ten bits of the host's name in the cursor, and ask that host if the primary lacks it** | One more call, to one host in 1,024. A cursor keeps 43 random bits |

The simulation's scanner takes a lost cursor for a fault's doing, and starts again. `RoutingTest.ACursorWorksOnAnotherHostAfterItsPrimaryHasMoved` now covers a move with no fault.
