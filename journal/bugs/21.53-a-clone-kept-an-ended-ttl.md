# 21.53: a clone kept a TTL that had been ended before its moment

**Found by** a test of the operator's tools, by a model that had not written them.

**How it showed.** A clone was delayed. The source's default TTL was ended, and a list was written. The clone had the list and the TTL, so the list expired there after one more push.

**Cause.** The command read the settings at its start, and `MatchSource` took only new families and the password from the source.

**Fix.** It takes the TTLs too, also for `db create --from`. So that this can't undo a TTL that was given to the copy itself, such a change waits until the copy has its data, as a change of password does. [21.92](21.92-a-new-host-undid-an-old-commands-ttl.md) has the rest.

**Why it was missed.** The simulation does not compare a copy's settings with its source's.

**Tests.** `CrossingTest.ACloneHasTheTtlsOfItsOwnMoment`, and `ThoseDoNotUndoATtlThatTheCloneItselfWasGiven`.

**Cost.** That wait.
