# 22.180: `TIME` went backwards when the links' delay varied

**Found by** a record of clients under faults, by a model that had not written the code. 0.4 has it too.

**How it showed.** With every clock right, `TIME` on one connection fell by 72 ms as a delay of 100 ms ended. So did the time that a script stored.

**Cause.** `TellTime` answered the database's time plus its lag, and only the first never falls. The lag grows with the heartbeats' round trip, and collapses at the first quick one.
A handover had the same effect, to a host whose clock was right but some tens of milliseconds behind.

**Fix.** A primary remembers the latest time that it has told, and tells no earlier one. A new primary begins from the fastest clock that agrees with its own.
A reply that tells a time past the database's waits until that has come. A clock that is set back, or was over a second fast, is still followed.

| option | why not |
| --- | --- |
| Leave the lag out | `TIME` could be slow by all of it, so an expiry that a client works out from it would come early |
| Only hold the reply back | A script has stored the time by then, and the next one may store less |
| Let no lag shrink faster than time passes | The doubt after any pause would then put off every time to live |

**Cost.** One more virtual call in each transaction; not timed. `TIME` can wait for up to 0.1 s as a delay ends, or just after a handover between clocks that differ.

**Why it was missed.** The simulation and the audit held `TIME` to the true time, within 0.2 s, and not to earlier replies.

**Tests.** `ToldTime`, in `tests/host/told_time_test.cc`.
