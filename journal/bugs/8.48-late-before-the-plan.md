# 8.48: a database was called late in its first moments after an outage

**How it showed.** `Verdicts.ACatchUpThatKeepsToItsPlanIsNeverLate` failed once another change had shifted a host's start by a few milliseconds.

**Cause.** A primary serves before its plan for catching up has committed. Until then its report counted the whole outage as time that the pool had held it up.

**Fix.** While the plan is on its way, only the time in service counts.

**Test.** That one. It meets the window only if its first look falls there.

**Cost.** None.
