# 31.210, 31.211, 31.222, 31.223 and 31.230 to 31.232 (open)

**Found by** tests of the first fixes for 0.7, by models that had not written them. The causes are from reading, and no further fix has been tried.
Each fix was kept, since the bug that it cured was worse.

| id | left by | in 0.6 | cause | to try |
| --- | --- | --- | --- | --- |
| 31.223 | 21.24 | yes | The budget of kept results gives up the oldest, after a flush has removed the logged copy. | Keep a result in the hidden family until its host has asked |
| 31.210 | 30.63 | no | The quota drops the number of a flush as it would a cached script. That partition then answers no asker who has the number. | Exempt that key |
| 31.211 | 30.64, 30.22 | no | `FindScript` fails if any partition is silent, so node-redis never sends the text. A connection's list of written partitions is never emptied. | Empty that list at each `WAIT` |
| 31.232 | 31.164 | partly | `Marks::FirstFrom` passes over only a mark that is damaged, and the scrub reads only the newest. | Treat one that stays unreadable as damaged |
| 31.231 | 31.165 | no | `EndAbandonedStops` has one timer for the whole host. | One for each stop |
