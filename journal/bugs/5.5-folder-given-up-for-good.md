# 5.5: one passing error in a folder needed an operator

**How it showed.** One `fdatasync` failed once on each of two hosts with several folders. The database was still down 40 s later.

**Cause.** A folder was given up until the next start, and nothing brought that about. The simulation's operator restarted such hosts unasked.

**Fix.** While a database can't evict its replica in a folder that failed in use, the host probes that folder. After five good probes it hands over, and starts itself again in the same process.

**Tests.** `Folders.OneThatWorksAgainAfterAnErrorIsTakenBackOnceADatabaseWaitsForIt`, and the two after it.

**Cost.** That restart closes the connections of the host's other tenants.

**Wrong guesses.** The first fix exited whenever the folder worked again. The audit showed that a flaky disk then restarted its host every few seconds, and that under `neap up` it stayed down.
The second restarted with etcd down too, which took the sound folders' databases with it, so now the catalog must say that a database waits.
Doing the same for a folder that failed at the start would loop too: a bad sector in its log passes the probe. Opening the folder again with no restart would spare the connections, but
every replica there would have to be rebuilt without letting go of its files.
