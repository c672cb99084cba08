# 31.211, 31.223, 31.231 and 31.232 (open)

**Found by** tests of the first fixes for 0.7, by models that had not written them. Those in the table are open, and their causes are from reading.
Each fix was kept, since the bug that it cured was worse.

| id | left by | in 0.6 | cause | to try |
| --- | --- | --- | --- | --- |
| 31.223 | 21.24 | yes | The budget of kept results gives up the oldest, after a flush has removed the logged copy. | Keep a result in the hidden family until its host has asked |
| 31.211 | 30.64, 30.22 | no | `FindScript` fails if any partition is silent, so node-redis never sends the text. A connection's list of written partitions is never emptied. | Empty that list at each `WAIT` |
| 31.232 | 31.164 | partly | `Marks::FirstFrom` passes over only a mark that is damaged, and the scrub reads only the newest. | Treat one that stays unreadable as damaged |
| 31.231 | 31.165 | no | `EndAbandonedStops` has one timer for the whole host. | One for each stop |

**31.210 is fixed.** After a `SCRIPT FLUSH` that met a partition at its quota, `EVALSHA` elsewhere did not find a script that had run there. The quota left out the number of the flush, as it does a cached script. That key is now kept.
The test is `RoutingTest.ScriptsAreFoundInAPartitionThatAFlushMetAtItsQuota`.
