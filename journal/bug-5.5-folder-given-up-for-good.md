# 5.5: one passing error in a folder needed an operator

**How it showed.** One `fdatasync` failed once on each of two hosts with several folders. The database was still down 40 s later.

**Cause.** A folder was given up until the next start, and nothing brought that about. The simulation's operator restarted such hosts unasked.

**Fix.** The host probes a folder that failed while in use. After five good probes it hands over and exits, as a host with one folder does at once, and its service manager starts it.

**Test.** `Folders.OneThatWorksAgainAfterAnErrorHasTheHostStopInOrderToTakeItBack`.

**Cost.** The host's other folders go through an orderly restart. A host that nothing restarts, as under `neap up`, stays down.

**Wrong guess.** Doing the same for a folder that failed at the start would loop: a bad sector in its log passes the probe, and holds up each start for a minute.
