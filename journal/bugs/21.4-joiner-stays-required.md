# 21.4: every request waits for good for a slow host that is not in sync

**Found by** a test of replication at 41716b6, by a model that had not written it.

- **How it showed.** One step: the primary's links get a delay of 0.6 s each way. It is deposed in 2 s, and writes are fast. From 6 s on, every write on the two sound hosts takes 1.2 s, to the end of the run (56 s). `db show` has the slow host out of sync all the while.
- **How bad.** Late, for as long as the fault lasts. One ordinary fault is enough.
- **Promise.** S3.
- **Cause.** `Membership::Enlist` makes it `required`, and notes it in `joining_`. It then says `leaving`, before the swap. `NextInSync` adds it and erases it again as spare, so there is no change to make. `Step` keeps a joiner `required` while it is `sound()`, and never looks at `leaving`. So commits and confirmations wait for it, off the record. (From the code; the timing fits.)
- **How often.** 3 of 3 single tries, and 4 of 4 runs of the test. The control, at 0.3 s, holds.

**Fix.** `Membership::WorthWaitingFor` decides both who is enlisted and who stays so. A joiner that is leaving or [late](21.7-lagging-replica-is-enlisted.md) is let go, unless the database has no other second copy.

In 8 of 20 simulated runs the host was instead admitted, and handed its database back, just as it stepped aside. That cost 5 s more. So a preferred primary whose heartbeats take 0.1 s must first be sound for 5 s, not 1.

**Why the simulation and the audit missed it.** It takes a host that is deposed and then steps aside while it is joining. The simulation does not judge how long writes take.

**Tests.** `VerySlowHost.ThatStepsAsideWhileItIsJoining`.
