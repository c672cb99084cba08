# 23.172: in office hours, a pool that was too small passed

**Found by** [a test of operators' advice](../third-checks-of-0.5.md), by a model that had not written it.

**How it showed.** With the pool closed for 11 hours of the day, and 1.4 times the average load, `status` said "too small" at night and "kept" by day. By day `db set` also took a shorter interval that the nights could not serve.

**Cause.** Workers may be stopped in the hours, so the ones that were up were held only to the average load then (`PoolHealth::Pace`). That was so even with every worker up, and a test asserted it.

**Fix.** The pool is always held to the rest of the day's load. In the hours, each worker that is down or has stopped counts as like those that are up, and `status` says how many it has counted on. `Pace` is gone.

| option | why not |
| --- | --- |
| Be strict only if every worker is up | One stopped worker would hide a pool that is far too small |
| Be strict with the workers that are up | An operator who stops them by day, as the manual says, would be warned all day |
| Divide today's capacity by `--office-speed` | It passes a small pool that was not in fact slowed |

**What is left.** A worker that has stopped for good counts in the hours until it is removed. One that is removed each morning does not, so that pool is called too small by day.

**Tests.** `PoolFigures.APoolThatIsTooSmallForTheRestOfTheDayIsSoInOfficeHoursToo` and `WorkersThatAreAwayCountOnlyInOfficeHours`, and `test_in_the_hours_the_pool_is_held_to_the_rest_of_the_day`.
