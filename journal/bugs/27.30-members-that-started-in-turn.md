# 27.30: After a power loss, etcd's members started one after the other

**Found by** [the run with 1,200 hosts](../where-the-time-goes.md#what-stands-in-the-way-in-order), where each member took 15 to 18 s to open its data.

With no quorum, a member [says that it is starting, asks the others once more, and then becomes etcd](../etcd-old-folders.md). The first to do so answered nobody until etcd had opened its data.
The second could not start without that answer, so the two times were added up.

**Fix.** A member that has decided goes on answering until enough others for a quorum have decided too, and 100 ms more. It waits 3 s at most, since the others may have no data.
That only delays a start, and the rule already holds however stale the answers grow.

`test_members_open_their_data_side_by_side_after_a_power_loss` puts a script before etcd that waits for a second one to begin. Without the fix it waits for ever.

| not built | why |
| --- | --- |
| Leave once the others have been seen starting in two rounds | Whoever leaves first is then silent in the other's second round. So a decision must stand once it is made |
| Count a member as running if it said that it starts, and then fell silent | It changes the rule itself, and the model has no such state |

**What is left.** Of five members with one away, the others wait 3 s for it, and may still start in turn. Why a member takes so long to open its data was not traced.
This fix has not been run at size. [An earlier one](../work-that-was-lost.md#figures) was, and etcd was still the larger part of a restart.
