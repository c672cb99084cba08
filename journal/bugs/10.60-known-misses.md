# 10.60 to 10.62: the known misses of `targets` (open)

**Found by** a review. `targets` passed with four figures that miss their aims, and no test or known issue showed them.

Each now has an expected failure in `tests/e2e/test_schedule_limits.py`, on 500 databases. [Waves](../waves.md) has the designs that were tried. Times are in intervals.

| bug | aim | on 24,000 databases | on 500 | why it stays |
| --- | --- | --- | --- | --- |
| 10.60 | two waves on mixed intervals waste under 2% | up to 2.05% | 1.69 to 2.24%, on seeds 1 to 20 | A smaller debt gave 1.96%, but two waves then need a pool of 1.79, against an aim of 1.65. The fleet has not converged in that span, so no promise covers it. |
| 10.61 | five waves are on time on a pool of 2 | they need 2.42 to 2.54 | 0.07 to 0.09 late, on seeds 1 to 6 | Within 2% of waste, [a perfect rule needs 2.1](../waves.md#where-a-displaced-slice-goes). |
| 10.62 | a tenth of the hosts, or 30%, catch up within 0.05 of earliest-deadline-first | 0.07 and 0.13 | up to 0.11 and 0.16, on seeds 1 to 4 | Within a peak of 2, [a perfect rule needs 0.041 and 0.081](../waves.md#part-of-the-fleet-overdue). Calling more forward met the first aim, and took the peak after a whole outage to 2.04. |

Seeds 1120001 to 1120005 gave 2.054% for 10.60, just over the 2.05% that `targets` records for it, so the command exits with 1 on them. That limit was not raised.
