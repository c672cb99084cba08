# 22.71: a SIGTERM waits on an heir without etcd

**Found by** a test of the fix of [21.9](21.9-etcd-dies-during-a-handover.md), by a model that had not written it. No release had it.

- **How it showed.** The preferred primary could not reach etcd. The host that led instead got a SIGTERM, and stopped after 2 s without a handover. Writes paused for a second, and none failed.
- **Cause.** `Membership::Sounded` waits 4 s for an heir that has failed to answer before. Nothing ended that wait when another heir became the choice.

**Fix.** The wait ends once `Heir()` names another, which is asked without a pause. That covers every cause of having to give a database up.

**Cost.** None.

**Why the simulation and the audit missed it.** Its test stopped the primary before the heir had first been asked.

**Test.** `CutFromTheCatalog.EvenWhileItIsBeingAskedAgain`.
