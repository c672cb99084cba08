# 30.124, 30.127 and 30.128: a reply was taken to show that a closed client was there

**Found by.** A test of the admitted limits on real processes, by a model that had not written the code.

**How it showed.** A host was paused for 0.7 s. A client behind HAProxy sent it `SELECT` and `SET`, closed, and set the key again elsewhere. The first write then undid the second, and an `LPOP` took a job that was pushed later (30.128).
So it was if the client's machine fell silent after the close (30.127), or it closed just after a reply while its host was behind in reading (30.124).

**Cause.** After a client's end, a reply that brought no reset counted as proof that it had only stopped sending. A balancer's kernel takes such a reply. `AwaitEcho` counted a second of silence too, and `OnReply` a reply from up to 0.1 s before the end.

**Fix.** No reply counts. A late write of a client that has ended runs only if it takes nothing and races nobody for a key: see [the design and its costs](../an-end-is-an-end.md).

**Why it was missed.** In the simulation every closed socket answered with a reset. It can now take the bytes, or stay silent.

**Tests.** `AClosedClientsWrite.UndoesNothingThoughAReplyBringsNoReset`, `EndedClients` and `AnyPause.NorWhateverItWritesAndHoweverItEnds`, in `host_test`.
