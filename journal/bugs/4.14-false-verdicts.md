# 4.14: `status` and the dashboard gave false verdicts

| how it showed | cause | fix |
| --- | --- | --- |
| "late" for a moment in a catch-up that was on plan | The catch-up ended with its last rewrite, before the old files were freed | It lasts for the usual allowance after that |
| a restored backup was "catching up after an outage", and its rewrites were charted as late | The engine's deadlines are the source's, while the account gives a copy an interval of its own | Reports and the record of rewrites go by that interval too |
| "has died 2 times in a row" after `neap down` | Only SIGTERM cleared the count | Any orderly stop does |
| a dropped database that was late could not be found | Search and `why` skipped dropped records | They take one that a host still holds |
| the filter "degraded" left out those that were also late | A database had one state | It is in every state that the tiles count it in |
| charts gave partial figures as whole | Only one said that hosts were left out | All do |

**Tests.** `Verdicts.*` in `tests/insight`, `test_down_is_no_death` and `test_the_filters_list_all_that_the_tiles_count`.

**Cost.** None.

**Wrong guess.** Calling any database "catching up" whose slices are on time and whose files are not would hide a host that never frees them.
