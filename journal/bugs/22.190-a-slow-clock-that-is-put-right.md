# 22.190: a slow clock that is put right leaves `purged_through` behind

**Open, and no fix is possible** that claims nothing false.

**Found by** a test of the fix for [22.82](22.82-steps-that-were-summed.md), which caused it, by a model that had not written it.

**How it shows.** On one machine, the clock is set back an hour and then right. `purged_through` stays an hour behind until the machine reboots. It is true, and no purge is late.

## Two histories

| | the clock at the boot | it is set back by `d` | it is set forward by `d` | after a rewrite and a delete |
| --- | --- | --- | --- | --- |
| this bug | right | slow | right | |
| 22.82 | fast | right | fast | the machine stands still for `d` |

Every clock gives the same readings in both, and is right at the end of both. A figure that is less than `d` behind is false in the second. The standstill may follow any rewrite, so the doubt never lapses.

| idea | why not |
| --- | --- |
| Let a step back cancel a later step forward | That was 22.82 |
| Do so only if it follows soon | Both were found with 5 s between the steps |
| Ask the kernel whether the clock is synchronised | A wrong server sets that flag too |

**Test.** `OneMachine.ShouldClaimAPurgeOnceASlowClockIsPutRight` is expected to fail.
