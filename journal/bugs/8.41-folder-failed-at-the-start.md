# 8.41: a folder that failed at a start kept its databases down

**How it showed.** In 2 of 600 simulated trials, once the operator no longer restarted hosts unasked. A disk failed while its host started, and worked again a second later. Its database was still down 20 s after that.

**Cause.** The fix of 5.5 took back only a folder that had failed in use, and only for a replica that was still in sync.

**Fix.** Any folder that is given up is watched while a database waits for it. That includes one whose replica was evicted, if those in sync have no second copy. The host starts again once
it can write in each of the folder's parts and read all of its log, or once another folder has been mounted in its place.

**Tests.** `Folders.SoIsOneThatFailedAtTheStart` and the three after it. `Folders.ALabel*` are for a label whose writing was cut off, which the same trials showed.

**Cost.** That restart closes the connections of the host's other tenants. Until then the host asks a peer once a second about each replica in the folder that has not been replaced.

**Wrong guess.** The probe of 5.5 alone would restart a host for ever over a bad sector in its log.
