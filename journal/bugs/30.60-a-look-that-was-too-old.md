# 30.60 and 30.61: a write was logged on a look that was older than the write that passed it

**Found by.** An audit of the promises on real processes, by a model that had not written the code.

**How it showed.** A host was 0.3 s from the primary. Its client closed, and set the key again at the primary. The old write then landed on top, 0.6 to 0.9 s old.
It was a script that had not declared that key (30.60), or a `SET` that was still young when it was passed (30.61). In the simulation a pop took a later job in the same way.

**Cause.** The call back had found the client there, and the news of its close was behind that answer. Holding keys covers that gap only for declared keys, and only once a write is late.

**Fix.** A late write that a later one has passed, on a key that it really writes, is sent back for a newer look. It then holds those keys. See [the design and its costs](../an-end-is-an-end.md).

**Why it was missed.** The random stories had only `SET`, no link slower than 0.15 s, and no client that gave up before 0.5 s.

**Tests.** `UndoesNothingAtAKeyThatItsScriptDidNotDeclare` and `UndoesNothingThatPassedItWhileItWasYoung` of `AClosedClientsWrite`, and `AnyPause.NorWhateverItWritesAndHoweverItEnds`, in `host_test`.
