# 12.16 to 12.18: three reports that were not true

| bug | what an operator saw | cause | fix |
| --- | --- | --- | --- |
| 12.16 | With etcd stopped and a host killed, the catch-up was "ending now" for as long as that lasted. | `PredictEnd` took the pool for the only thing that a backlog can wait for. | An overdue database that does not serve, has a damaged file or does not flush makes it "no end in sight", and is named. |
| 12.17 | A database that refused writes at its quota was green. | Only `why` knew the rule. | `DatabaseView::QuotaState` has it once, for `why`, `status`, `doctor` and the dashboard. |
| 12.18 | After a host had been away for 85 s at an interval of 60 s, the worst lateness was 363 ms. | The chart had only finished rewrites. They were on time, on the other hosts. | Each host records its own missed deadlines. |
| 12.18 | At 7 days, the newest bar was hidden for 8 hours. | The axis ended now, and a bar stands at the middle of its step. | The axis ends with the step. Captions count the 11 steps that the last interval touches, not 10. |

## Where a missed deadline is kept

| option | why not |
| --- | --- |
| The dashboard remembers the worst that it has seen | Nobody is watching at night, and the page's other history is there when it is first opened. |
| Measure a rewrite from its deadline, not from the return to service | It covers an outage of the database, but not one replica that was away, which was the report. |
| The primary records holders that are away | A primary that changes forgets, and it can't tell what a silent host still has. |
| **Each host records what it finds on its own disk** | Chosen. It needs one field in format 4, and one row for each look while something is overdue. |

A quota is a warning, not a problem: `doctor` must not exit 1 because one tenant of 300,000 has used what it bought.

The simulation missed all three since its inquest asks only whether a fault is named, and never reads a prediction or a chart.
The tests are in `tests/insight/verdicts_test.cc` and `tests/e2e/test_dashboard.py`.
