# 20.25: a `GETBIT` out of range stopped a script, despite `pcall`

**Found by** a check of the manual's promises, by a model that had not written the code.

**The cause.** A script is stopped if it needs a string of over 16 MiB, since Redis would have written that and gone on. Every bad offset was taken for such a case.

**The fix.** An offset that is only read, or that is past Redis's own 512 MiB, gets an ordinary error. That holds for `BITFIELD`, `SETBIT` and `SETRANGE` too.

**Why the simulation and the audit missed it.** Their scripts use no such offsets.

**The test** is `OffsetOutOfRange.AScriptCanCatchItUnlessRedisWouldHaveWritten`. The fix costs nothing.
