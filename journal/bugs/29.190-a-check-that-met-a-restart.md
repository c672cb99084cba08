# 29.190: A check of rewinds dialled a host that was being restarted (fixed in the simulation)

**Found by** seed 29101241 on 1c360849: "a database that may have been rewound does not serve".

The fault was the check's. No data or answer was at risk.

The check reads the database until it serves, and then reads it once more, through hosts drawn at random and with no second try. Here the first read succeeded. The second drew a host that the simulated operator had stopped 57 ms earlier, to give up a folder that had lost its label. That host had no replica of the database, and both replicas were in sync.

The second read now waits until no host with several folders is starting or has a failed one, within the same 30 s. It still has one try, and no error is excused. The seed fails without the wait and passes with it.
